# An undo listed a removal that it did not make

Found by the simulator, in seed 8200029188.

**Symptom.** A thief made two files with the same bytes, and another device moved one to the other's name. They showed as one entry. An undo listed it as removed, and it stayed.

**Cause.** `removeFile` spares a file that another device has moved, and the list did not know that.

**Fix.** Both ask `keptByAnother`.

**Test.** `TestUndoListsNoRemovalOfANameThatAnotherDevicesMoveKeeps`.
