# One member's hung disk failed every `sync`

**Found by** a model testing on real processes.

**Symptom.** With one of three disks frozen, `sync` exited 3 for no progress and named nobody, though all was on two devices.

**Cause.** A member answers a barrier only after a commit, and its connection stays alive without one.

**Fix.** When a barrier stalls, it passes over the members that have been silent for 20 s, if another has answered. They are named as not asked, so `sync` does not say "everything". Every version still needs its two copies. If none has answered, or under `--wait all`, it fails and names them.

**Cost.** Each such `sync` still takes its 30 s, and calls the member out of reach.

**Test.** `TestSyncPassesOverAMemberWhoseDiskHangs`.

**Still open.** If the disk hung before the others connected, `sync` fails and names that member. A model testing the fix saw it once, and [its script](../../test/known/testdata/sync-stalls-on-member-hung-before-it-connects.py) is expected to fail.
