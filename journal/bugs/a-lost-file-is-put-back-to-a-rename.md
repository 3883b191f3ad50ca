# A lost file was put back to a rename, without end

**Found by** the simulator, in seed 8200000091 of `mishap-three` at 578d0561.

**Symptom.** A rescued machine wrote an earlier version of a lost file, waived it because nobody had its bytes, and wrote it again each second. The lost file stayed listed.

**Cause.** `DoWithout` looks for the last version that can be had, first among the file's edits and then in the name's history. That history also has moves and touches, which name their file's bytes. `canHave` asked only about edits, and said yes to all else.

Two tries had failed because they guessed that the machine took the earlier edit to be in reach. A print of each `Reach` showed that it never did.

**Fix.** `canHave` asks about any version that names stored bytes. The repair of a unit and the undoing of a deletion use it too.

**Cost.** None.

**Test.** `TestALostFileIsNotPutBackToARenameOfLostBytes` in `internal/replica`. The seed passes at 578d0561 with the fix.
