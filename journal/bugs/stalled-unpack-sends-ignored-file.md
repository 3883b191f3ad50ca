# An unpacking that stalled sent a file ahead of its rules

**Found by** a model testing the stated limits in 0.3.0.

**Symptom.** A download into `tar x` stalled for 14 s after `.env`, or `lockbox sync` ran meanwhile. `.env` was synced for good.

**Cause.** Ten quiet seconds ended a copy, and so did `sync`, though its program was still running.

**Fix.** A program that runs only while it has more to copy is waited for, up to five minutes of pauses. `sync` does not end that wait.

**Left.** Any other program, such as a script or a file manager, may run on after its copy. Its files still go after ten quiet seconds, or at `sync`.

**Cost.** `sync`, `leave` and a sleep send nothing of such a copy until it ends.

**Test.** `TestSyncSendsNothingOfAnUnfinishedUnpacking`, `TestHowLongAFileInAUsedDirectoryWaits`. Older tests left `tar` waiting and relied on `sync` or the ten seconds. They now end its archive first.
