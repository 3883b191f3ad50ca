# A killed get left part of a file, which put spread

**Symptom.** Found by the tester of commands. `get` lost its terminal in a large file. A later `put` of the tree replaced the
folder's file with that part.

**Cause.** A temporary name was used only if the file existed already.

**Fix.** Every file has one until it is whole, and `Scan` passes over such names. A free name is claimed under the directory's
mutex, since sticks have no hard links to do it with.

**Test.** `TestFileHasNoNameUntilItIsWhole`.

**Left.** Nothing deletes the temporary file of a killed `get`, since it could be another's that is running.
