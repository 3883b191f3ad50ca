# One member's hung disk failed every `sync`

**Found by** a model testing on real processes.

**Symptom.** With one of three disks frozen, `sync` exited 3 for no progress and named nobody, though all was on two devices.

**Cause.** A member answers a barrier only after a commit, and its connection stays alive without one.

**Fix.** When a barrier stalls, it passes over the members that have been silent for 20 s, if another has answered. They are named as not asked, so `sync` does not say "everything". Every version still needs its two copies. If none has answered, or under `--wait all`, it fails and names them.

**Cost.** Each such `sync` still takes its 30 s, and calls the member out of reach.

**Test.** `TestSyncPassesOverAMemberWhoseDiskHangs`.

## If it hung before the others connected

A model that tested the fix saw `sync` still fail, and name that member. The member had begun a flow, had said that it was about to let out a file, and then said no more. A first fix covered only a member that had not reported at all, and the script still failed. A start waits for the rest of a report as long as the connection lives, since a link may be slow. A barrier waits for the start, and for every report.

Now neither waits for the report of a member that a barrier has passed over. The device is "catching up" until the first such `sync`. If the member has reported a change that only it has, `sync` still fails and names it, which is true.

**Test.** `TestSyncPassesOverAMemberThatHangsBeforeItHasReported`.
