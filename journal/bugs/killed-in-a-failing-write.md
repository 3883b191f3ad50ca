# A kill during a failing write left pages that passed for durable

**Symptom.** Once the simulator could kill a process inside a failing fsync, 20 of about 2,500 schedules failed. Typically a device showed a file whose envelope was not on its disk.

**Cause.** Linux reports a failed write once, and keeps the pages in its cache as if written. A run that is told, and dies before it acts, leaves the next run a sync that succeeds. Bulk write-back could use up the report in the same way, well before any commit.

**What let it in.** [The first fix](failed-fsync-in-the-cache.md) took the gap for two adjacent system calls. But a kill takes effect only when fsync returns, so the gap lasts as long as a failing disk hangs, which is just when someone kills the process. The simulated disk dropped the pages within the failing call, so it was kinder than the kernel.

**Fix.** Nothing is asked of the run that fails. The next one syncs each segment and unlisted pack, drops its cached pages, and checks the records that the drive returns. A run that closes properly leaves a file that spares the next this. Saves and transfers do nothing new. After a kill, a device with 200,000 files was current in 0.82 to 0.91 s, against 0.71 to 0.83 s before (three runs each, on a shared machine).

**Test.** `TestNextRunCountsNothingThatAFailedWriteLeftInTheCache` and the mutant `trust-failed-pages`. Both use the simulated disk: no real drive was made to fail. Only Linux drops the pages.
