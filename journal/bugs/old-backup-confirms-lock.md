# An early backup confirmed a lock for the real device

**Found by** the tester of the fixes to hubs. A backup was started and stopped while the laptop was unlocked, and `admin locks` said `no`.

**Cause.** A home with no `birth` file takes itself for [the original](started-copy-confirms-lock.md), and only a start wrote one. So a backup had none if it was made before the first `up`, or under 0.2.0.

**Fix.** `init` and `join` write it, after the keys. Before them, a join that failed would make a copy's old keys pass for the original.

**Test.** `TestACopyFromBeforeTheFirstStartConfirmsNoLock`.

**Cost.** A home that is made in one place, and copied to another before its first start, now counts as a copy.

**Open.** A backup from 0.2.0 has the same bytes as the home that is upgraded. Calling both copies would stop every upgraded device from confirming. Files that were born after their
last change would show some copies, but not those of a plain `cp -r`.
