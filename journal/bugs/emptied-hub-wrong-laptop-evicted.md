# After a blackout, the replacement laptop was evicted

**Symptom.** Found by the tester of the fixes to hubs. Ann had two circles, each with a `laptop`. Emptied hubs knew only the running replacement, and `evict ann laptop` hit it.

**Cause.** A name was doubted only for absent hubs, and not for those that had lost their disks.

**Fix.** The command asks for the id if the user has an enrolment with no circle in view, from before the loss. Lists and `release` go by the same rule. Only the hubs that have just answered are asked, so a slow one adds no wait.

**Test.** `TestANameIsNotTakenFromHubsThatLostItsTwin`.

**Cost.** One more round trip, for a user with a spare enrolment. It was not timed.

**Left.** Two circles of one enrolment, as in [offboard-misses-second-circle](offboard-misses-second-circle.md).
