# New notices held up those that the hubs had taken

**Found by** the tester of [the change that has hubs wait](../uninformed-hubs.md), in reading it. It was shown in a test, and not on real processes.

**Cause.** The register goes to a hub in pages, and the first refusal ended that. So an admin's new notices kept accepted ones on later pages from an emptied hub. A new eviction likewise ended a refill before the part for which the hub stands in.

**Fix.** Both go on past what is put off, and report it at the end.

**Test.** `TestANewNoticeHoldsUpNoneThatHubsHadTaken`. The stand-in's part has none of its own.
