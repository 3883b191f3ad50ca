# A new circle dropped an attic that awaited a successor

**Found by** the tester of the fixes to joining again.

**Symptom.** A laptop joined again and was stopped while an edit was coming. Its holder died. After `init --new-circle` no version could be read.

**Cause.** Attics were taken in the order of their random names. A returned one that came first met an empty tree, found no file at risk, and was deleted.

**Fix.** Returned attics go last.

**Test.** `TestNewCircleKeepsWhatAReturnedAtticAwaits`.
