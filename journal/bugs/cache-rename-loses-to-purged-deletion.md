# A file that a cache had renamed vanished in silence

**Found by** the tester of the known limits.

**Symptom.** A cache moved a file that it lacked out of a directory. Apart from it, the holders deleted the directory and purged their history. When they met, the file left the folder, and `sync` said that everything was synced.

**Cause.** A rename that had come too late for the bytes was struck, by whichever member first knew so. Nobody was told.

**Fix.** That mechanism is gone. The file stays listed like any other whose every copy is lost: `status` counts it, and `sync` fails and names it until it is deleted or saved again.
Striking it and telling once was the other way. But the striker need not be the renamer, and a strike does not say why it was made.

**Not covered.** The bytes cannot be saved: nobody had them by the time that the rename was heard of. A device of 0.2.0 still strikes the file, and all agree on that.

**Cost.** Those who deleted the file see it listed, and their `sync` fails too, until somebody deletes it again.

**Test.** `TestRenameThatHasComeTooLateForTheContentIsToldOf`. It replaces a test that required the silent strike.
