# An open writer follows the synced name of a parted link (open)

**Found by** the tester of the fixes to the mount. 0.2.0 sends the bytes too. That they miss the ignored name came with 51ad2607.

**Symptom.** What a program writes to `p/.env` across the arrival of the rules is missing there, and is sent under the file's other name.

**Cause,** read from the code and not confirmed. `Folder.part` copies the stored version without telling the mount, whose open file follows the other name.

**Fix.** None has been tried: it was found too late for one to be tested.

**Test.** `test/known/testdata/parted-name-loses-open-writers-bytes.py`, expected to fail.
