# A cache stayed over its size with no word

**Found by** the tester of disks.

**Symptom.** A cache of 5 MB stored 37 MB while one of the two other members was offline, and `status` gave no reason.

**Cause.** It explained only the files that lack other copies, and not those whose holders are away.

**Fix.** It says that a file is dropped only while two members that have it are online.

**Test.** `TestCacheSaysThatItWaitsForMembersToDropFiles`.
