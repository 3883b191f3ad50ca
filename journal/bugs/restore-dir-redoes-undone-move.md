# Restoring a directory redid a move that had been undone

**Found by** the tester of the clients.

**Symptom.** One device moved `d/report` to `d/junk/x`, and another undid that. Later `rm -r d; restore d` exited 0 with no `d/report`. The file was at `d/junk/x`, beside a conflict copy.

**Cause.** The undo deletes the moved file and brings back its earlier version, so both names have a last deletion of one file. The restore asked only the folder whether the file
lived on, and not its own drafts. So both came back as versions of one file, and the move won.

**Fix.** A step of a restore remembers which files it has brought back. The second name gets a file of its own, as it already did when a step ended between the two.

**Test.** `TestRestoringADirectoryRedoesNoMoveThatWasUndone`.

**Cost.** The name that the undo removed comes back too, with its old bytes, like any file that was deleted under the directory.
