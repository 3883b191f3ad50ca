# An early backup confirmed a lock for the real device

**Found by** the tester of the fixes to hubs. A backup was started and stopped while the laptop was unlocked, and `admin locks` said `no`.

**Cause.** A home with no `birth` file takes itself for [the original](started-copy-confirms-lock.md), and only a start wrote one. So a backup had none if it was made before the first `up`, or under 0.2.0.

**Fix.** `init` and `join` write it, after the keys. Before them, a join that failed would make a copy's old keys pass for the original.

A home of 0.2.0 is a copy if its file of keys was made after its last change. `cp -a`, `rsync -a`, `tar` and backup programs leave it so, since they put the old time on a new file.

**Test.** `TestACopyFromBeforeTheFirstStartConfirmsNoLock` and `TestACopyOfAHomeOf020ConfirmsNoLock`.

**Cost.** A home that is made in one place, and copied to another before its first start, now counts as a copy. So does one that was moved to another disk under 0.2.0, as it would if it were moved now.

**Open.** A copy from 0.2.0 that has new times, as after `cp -r`, has the same bytes as the home that is upgraded, and times as consistent. Calling both copies would stop every upgraded device from confirming.
Keepers could notice two homes that each claim to be the first, but only once both have run this release and reached them, and the copy may come first. The script now copies with `cp -r`.

**Since closed,** by [asking for proof](../hubs-ask-for-proof.md), which says what is left.
