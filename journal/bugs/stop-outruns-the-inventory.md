# A stop outran the inventory

**Symptom.** Someone with one device saved a file of 2 MB and stopped the device cleanly. A rescue listed the file, and then gave it up. The hubs had room, and the stop had taken a tenth of a second.
On real processes, 2 of 28 such stops left the file out.

**Cause.** A stop or a sleep waits until the inventory has no work queued or under way. Beginning a batch takes its files off the queue, and lets go of the lock to list their chunks.
A waiter that looked just then found neither. Judging contents and sealing names have the same gap. The simulator never looks inside a step.

**Fix.** The inventory is not done during a step. None of 28 stops then left the file out.

**Test.** `TestAStopWaitsForTheInventoryBetweenItsSteps` in `internal/replica`, which asks each time that the lock is let go.
