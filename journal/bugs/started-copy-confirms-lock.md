# A copy of a home that was started and stopped confirmed a lock for the real device

**Found** while fixing [export-of-backup-confirms-lock](export-of-backup-confirms-lock.md). The laptop was unlocked, and `admin locks` said `no`.

**Cause.** The copy has the device's key, and its spell is the latest that the keepers know.

**Fix.** A home notes the birth time of a file of its own, which no copy keeps. A copy confirms no lock, so the answer is `unknown`.

**Rejected.** Keepers could remember each spell that was never confirmed. But every crash and every flat battery leaves one, so each device that had ever crashed would be `unknown` for good.

**Test.** `TestAStartedCopyConfirmsNoLock`.

**Cost.** A home that was moved or restored cannot be told from a copy, and is `unknown` until it joins again.

**Left.** An image of the whole disk keeps birth times, and some systems have none. A copy from before the upgrade has no such file. The original still confirms while a copy is unlocked.
