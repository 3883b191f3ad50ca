# A copy of a home that is started and stopped confirms a lock for the real device

**Open.** It is what the fix of [export-of-backup-confirms-lock](export-of-backup-confirms-lock.md) left. [Its script](../../test/known/testdata/started-copy-confirms-lock.py) shows it.

**Cause.** The copy has the device's key, and its spell is the latest that the keepers know.

**Why it is not fixed.** Keepers could remember each spell that was never confirmed. But every crash and every flat battery leaves one, and a copy that was made while the device ran has
the same bytes as a home that crashed. So each device that had ever crashed would be `unknown` for good. Files' birth times tell a copy from a crash, but not from a move to a new disk.
