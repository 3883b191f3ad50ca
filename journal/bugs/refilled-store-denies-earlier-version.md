# A store that had once been lost refused a file's last whole version

**Found by** the tester of the fixes for old stores. It was a regression of 8718a603, and no release has it.

**Symptom.** A's store was deleted once, and A caught up. Later B saved a file 70 times while A was off, and went off while A was fetching the last save.
`cat` failed on A, which had whole the only version that it had ever had: 4 of 4 runs.

**Cause.** Where the versions between are not all known, as past 64 or under a checkpoint, [nothing from before the loss stands in](old-store-steps-back-under-a-later-save.md). The set of those, `before`, never shrank.

**Fix.** Once the device has caught up, a version that is current and whole leaves that set. Programs are given it, so it is no step back later.

**Not chosen.** Undoing 8718a603, which would bring back a wrong answer. Clearing the whole set, which also covers the versions that have not come back.

**Left.** A file that is replaced within about a second of the end of the refill, or whose content had yet to come back, is treated as before.

**Cost.** A device whose store was once lost intersects two more sets each time that it reviews `synced`, and rewrites `before` as its files come back.

**Test.** `TestRefilledStoreKeepsItsLastWholeVersionUnderLaterSaves`.
