# An earlier release acted on part of a revived circle

**Found by** a model testing the revival of standbys beside 0.4.0. No release has it.

**Symptom.** After a revival and a rescue, an admin's `offboard` of 0.4.0 exited 0 with "Evicted 0 devices", and the rescued machine stayed a member. A keeper of 0.4.0 that had been down during the revival made the rescue fail.

**Cause.** 0.4.0 drops a record that it cannot parse, with all that follows it, and says nothing. A keeper that did not answer was taken for an upgraded one.

**Fix.** Hubs refuse an earlier release a lookup of that user, and a rescue into the circle. A revival waits until every keeper answers.

**Cost.** An earlier release's list of leavers fails whole if it names such a user. Its lists and audits of the whole fleet still leave the rescued machine out, since refusing those would stop its work on everybody else.

**Test.** `TestAnEarlierReleaseIsNotLetActOnPartOfARevivedCircle`, and the stopped hub of `TestNoOrderOfAHelpdesksEvictionsDestroysTheFiles`, in `test/e2e/rescue`.
