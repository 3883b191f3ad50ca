# The trash's note sent an ignored file's name

Found by a model reading the manual's caveats. A desktop writes `info/NAME.trashinfo`, with the file's former path, before it moves that to the trash. The note was synced though the file was ignored.

**Cause.** No rule covers the note, and nothing related it to its file.

**Fix.** In a folder with rules, a new note waits as a file in an empty directory does. The rules then take it if its file is an ignored one.

**Wrong guess.** We relied on [the wait of a temporary file](saving-an-ignored-file-sends-it.md), and a test passed. `gio trash` renames another file over its note, which ends that wait.

**Cost.** A move to the trash syncs up to 0.7 s later, and a file manager's move of several files up to ten seconds.

**Left.** A move that comes after that wait is too late.

**Test.** `TestTheTrashsNoteOfAnIgnoredFileStaysHere`.
