# A moved directory did not get back a file whose name was taken

**Found by** a model testing the fixes to units that followed 0.3.0.

**Symptom.** A laptop ran `mv Old/Photos Photos`. Apart from it, a desktop deleted `Old` and made a new `Photos/1.jpg`. The old `1.jpg` was then only in history.

**Cause.** The two directories merge, and the mover brought back no file whose name showed in either.

**Fix.** Only a name in the moved directory itself counts. Both files stay, one as a conflict copy, as they do if each file is moved.

**Test.** `TestAMovedDirectoryIsRefilledBesideANewOneOfItsName`.
