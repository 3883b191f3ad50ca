# A sponsor that dies at a join withholds its marks

**Symptom.** In seed 9300008749 a newcomer never showed what its sponsor did. It listed an earlier version of one file, and lacked a rename. Nothing was lost.

**Cause.** The sponsor had been alone, after two evictions that took the only copies of one file. It stopped 7 ms after it had written the join, and before its root record said that it had company.
A start cannot tell such a join from one that a backup had forgotten, so it withheld every mark until its version had two copies. The lost file never gets those, and the later saves followed its rename.

**Fix.** A lone sponsor writes the root record before the join. If the join then fails, the log shows that it is still alone. That costs one sync at a circle's first join.

Trusting any join that the device itself had sponsored was rejected. A home that is rolled back whole can hear of such a join from a hub, and crash at the same point. Its marks would then retire synced files.

**Test.** `TestSponsorThatDiesAtAJoinStillPassesItsMarks`.
