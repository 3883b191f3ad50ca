# `init` and `join` wrote keys without their share

**Symptom.** Found by a model reading the threat model against the promises. Under the hub policy, if the keepers reserved nothing, the keys were first written under the local secret alone, and could stay in a free block.

**Cause.** Any denial of a reservation was taken as leave to enter first and deposit afterwards. That was meant for hubs of 0.2.1, but a present hub denies too, if it has yet to hear of the sponsor or the user has no turns left.

**Fix.** That order is gone. A denial is tried again for 20 s, and then the command fails with no member and no keys. A device that an earlier try has admitted deposits before it writes.

**Test.** `TestAGuestThatTheHubsRefuseWritesNoKeys`, `TestUnderThePolicyNoDeviceEntersAtAnOldHub`.

**Cost.** Under the policy, no new device enters at hubs of 0.2.1 or earlier. The upgrade steps already put hubs first, and the error says so.
