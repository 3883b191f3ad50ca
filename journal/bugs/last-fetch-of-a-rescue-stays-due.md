# A rescued machine went on listing a file that nobody had

**Symptom.** Seed 9200004107 of `mishap-three`: a lone machine had fetched all that there was, and never gave up a file that was not kept.

**Cause.** It does that only once nothing is due from the depot. The last content asked for a review as it came, that review ran before the commit, and nothing asked for another.

**Fix.** A review that finds due content awaiting its commit asks for the next.

**Test.** `TestAMachineGivesUpALostFileThoughItsLastFetchWasUncommitted` in `test/sim`.
