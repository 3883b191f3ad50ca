# A depot that was off was called ready

**Symptom.** With `--depot-size 0`, a laptop whose only other member had stopped just after joining said `Depot ready`, and advised `sync --wait deposited` for its unsynced file.

**Cause.** The state came from the last refusal, and a device that has nothing due is refused nothing. It now comes from the listing's quota.

**Test.** `TestConsoleShowsRisksAndOffboards`, which reads the state that the device reports.
