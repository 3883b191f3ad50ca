# An eviction was `complete` while the laptop could still unlock

**Symptom.** Found by the tester of hubs. Under the hub policy, with one keeper in reach, `evict --wait` said `complete` and exited 0. The laptop unlocked from the other two.

**Cause.** Members' confirmations stood in for the keepers' disks. They show that the eviction will last, but not that a share is erased.

**Fix.** Under the policy it is `pending` until it is accepted. The commands and the console take that from one function. The audit's `complete` still means only that every member has signed, since nothing else can be checked offline.

**Test.** `TestUnderThePolicyOnlyKeepersCompleteAnEviction`.
