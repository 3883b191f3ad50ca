# A former keeper never let go, and called collected work left

**Found by** a model testing 0.4.0, with `former-keeper-says-collected-work-is-left`.

**Symptom.** With one keeper on `--depot off`, adding a hub freed no room, and `admin evictions` told of work that the desktop had collected.

**Cause.** A handover waited for all three keepers. A former keeper hears of no receipts, and the admin went by whichever hub had most.

**Fix.** A keeper with no depot is excused, and the others must be heard at that moment. A former keeper names no left work once today's have taken what it holds.

**Test.** `TestAFormerKeeperDoesNotWaitForOneWithNoDepot`.
