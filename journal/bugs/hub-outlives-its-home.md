# A hub went on after its home was deleted or replaced

**Found by** the tester of the operator's tools, by reading, and confirmed by a test.

**Symptom.** The hub kept acknowledging records, which went to a log that no longer had a name. Worse, it wrote a new `memory` into a backup that had been put in the home's place, so the next start took that for a disk that had lost nothing.

**Cause.** Only a full or failing disk stopped a hub.

**Fix.** Before it rewrites `memory`, every 10 s, it checks that the file is there and is the one that it last wrote. If not, it writes none, and exits.

**Rejected.** Comparing birth times, as a start does. Where a file system reports those badly, a start is merely doubtful, but a running hub would exit every 10 s.

**Test.** `TestAHubStopsIfItsHomeIsTakenAway`.

**Those 10 s.** A sync already fails on a file that has been deleted. But a home that was moved aside, as before a restore, went on taking what the hub acknowledged. Each commit of the log, and of the depot's journal, now opens its file again by name, and fails unless that has the new bytes. It costs three system calls a commit. `TestAHubWithoutItsHomeAcceptsNoEviction` and `TestNothingIsDepositedInAHomeThatHasBeenReplaced` show it.
