# `recover` destroyed a deposited change to a unit, or left broken copies

**Found by** a model, on real processes. `TestUnitsWithADepot` missed it until its links were slow and its lost devices used `put`. It then failed 22 of 300 schedules with an eviction.

**Symptom.** `recover` exited 0, and left a conflict copy with a few of the files. With history off, the commit was gone.

**Cause.** A removed device never completes a change, so chores struck its parts as soon as they came. But `recover` brings them one by one, here and then to each other member.

**Fix.** Such a device counts as away while the depot has work of its own, or some of its versions wait for content that may come. Its parts are given up only once the depot and every member have been heard. Until then they take space, and show nowhere.

**Test.** `TestRecoverGivesUpNoChangeThatIsStillComing`.
