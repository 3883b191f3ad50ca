# A hub was healthy without pieces that it had not counted

**Symptom.** Found by a model testing the fix of [`/healthz`](healthz-is-ready-before-the-unlock-pieces.md). With one keeper down, an emptied hub answered 200 without its pieces if it had started before the third, or had restarted after a device tried to unlock.

**Cause.** It counted what it lacked only once, when it might know of no circle. And it took a home's file for a piece, though a plea leaves a file without one.

**Fix.** It reads the files, and counts again when it has first pulled from each other hub. So a hub reads its members' files before it is ready. It serves meanwhile.

**Test.** `TestAHubCountsThePiecesThatItLearnsOfLate`.

**Left.** An emptied hub that reaches no other is healthy, as the first hub of a new organisation must be.
