# Joining again says nothing of a lost newest segment (open)

**Found by** the tester of the fixes to homes and stores. 0.2.0 has it too.

**Symptom.** A device saves five files offline, is killed, and loses its newest segment. `export` exits 1, but after `join`, `verify` and `status` find nothing wrong.

**Cause,** read from the code and not confirmed. Only `Incomplete` looks at `LostEnd`. `confirmReturn` and the attic do not.

**Fix.** None has been tried: it was found too late for one to be tested.

**Test.** `test/known/testdata/rejoin-hides-lost-newest-segment.py`, expected to fail.
