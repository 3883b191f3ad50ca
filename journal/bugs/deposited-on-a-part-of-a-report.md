# A save was called deposited on a part of a report

Found by the simulator, in seed 8200068583.

**Symptom.** An edit was called deposited as a member reported it, blocked. It replaced a version that follows another save, which only the author had.

**Cause.** `soundOf` took every reported header to come with its past. A report arrives by groups of chains, and the replaced version's group had not come. So the stand-in never read that version, and let it pass with its successor.

**Fix.** Only what a member reports in effect is taken on trust. The past of every other header is walked, as for those in the depot.

**Not chosen.** Trusting only complete reports. A link can end halfway, and the stored report does not say so.

**Cost.** Not timed. It walks about the versions that the stand-in enters anyway, and none while all headers are elsewhere.

**Test.** `TestAPartOfAReportVouchesForNoPast`.
