# Two keepers in reach did not unlock a device

**Symptom.** Found by a model testing 0.3.0 and its fixes. One hub was down, and the link between the other two was cut. A laptop that reached both stayed locked, and was told to ask for `restore-shares`.

**Cause.** A keeper releases only after asking another about evictions, and had only the direct link for that.

**Fix.** The home carries the question and the answer. Each keeper signs that it has a sound piece of a member's share, under which list of hubs, and the other's nonce. That counts as the call would have.

**Test.** `TestTwoKeepersThatAreApartUnlockAMember`, `TestAKeeperThatMissedAnEvictionGetsNoWord`, `TestOnlyAnotherKeepersFreshWordCounts`.

**Cost.** Two more rounds, only in that state. The device and both keepers must be upgraded. [Changing hubs safely](../changing-hubs.md#two-keepers-that-cannot-reach-each-other) has the options.
