# A sign-on left keys in a free block

**Found by** a model testing the admins' side in 0.3.0.

**Symptom.** Under the hub policy, the first keys of `init --org` could be read back from the disk. With the local secret, they started the laptop as a member with no hub.

**Cause.** The hubs reserve nothing for a member, so the keys were written without their share, and replaced after the deposit.

**Fix.** The share is deposited before any key is written. If too few keepers take it, the sign-on fails and is retracted. `init --enrol` and `join` [had the same fault](entering-writes-keys-without-their-share.md).

**Test.** `TestASignOnWritesNoKeysWithoutTheirShare`.
