# A change was called deposited behind a deletion that would wait

**Found by** the simulator: seed 7400135932 at de8bb129. A model traced it.

**Symptom.** A put was called deposited. Without its author, the only other member could not show it.

**Cause.** The put followed a save whose bytes only the author had. That save had been deleted, and the deletion was in the depot, so the author took it to pass. But the deletion itself followed other saves with no second copy. A later deletion had settled those, on the author alone. So nothing was pending there, and nothing asked what the first deletion waits for.

An earlier guess was that the author had counted a word of the member's that was not yet durable. It had not.

**Fix.** A version that passes only with its successor counts as following that successor, and so all that it follows.

**Cost.** One more edge for each such version, in a walk that runs only while some save has settled here alone.

**Test.** `TestAChangeIsNotDepositedBehindADeletionThatWaits`.
