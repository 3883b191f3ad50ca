# The audit said `never heard` of a device that had heard

**Found by** the tester of hubs. Two devices were offboarded while online, and both stopped at once. The signed report said that each never heard of the other's eviction.

**Cause.** The row put a missing confirmation in those words, though a device that is evicted at the same time cannot confirm.

**Fix.** It says `did not confirm`, which is all that the evidence shows. A check makes the rows again, so the report is now of format 4. Earlier ones still pass.

**Test.** `TestAnEvictionIsNotCompleteForLackOfMembers`.

**Cost.** `check-audit` of 0.2.0 refuses a new report.
