# A hub short of files turned away a member that had missed an eviction

**Found by** the tester of [the bound on connections](returning-crowd-uses-up-a-hubs-files.md), in reading it. It was shown in a test, and not on real processes.

**Cause.** The hub looked for such a member only while its handshakes were busy, but turned devices away whenever it was short of files.

**Fix.** It looks in both cases.

**Test.** `TestAMemberThatMissedAnEvictionGetsIntoAQuietHubThatIsShortOfFiles`.
