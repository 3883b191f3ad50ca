# An upgrade on a full disk kept no copy of the removals

**Found by** the tester of the network's fixes, as a gap in [backup-over-home-leaks-later-files](backup-over-home-leaks-later-files.md).

**Symptom.** A device was upgraded on a full disk, got room, and took a new file. A backup was copied over its home, and it sent that file to an evicted device.

**Cause.** The start tried once to write the log's third copy, and dropped the error.

**Fix.** The disk counts as full, and so takes no new content, until that copy is written. Each refill of the reserve tries it first.

**Not chosen.** Spending the reserve on it, which the next eviction may need.

**Test.** `TestAnUpgradeOnAFullDiskKeepsItsEvictionsOnceThereIsRoom`.
