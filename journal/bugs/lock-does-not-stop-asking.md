# A device that was waiting for its hubs unlocked itself after `lock`

**Found by** the tester of membership.

**Symptom.** Under the hub policy, `up` with no network ran locked. `lock` exited 0, and the folder mounted by itself once there was a network.

**Cause.** A locked device answered `lock` and did nothing. But this one still had the local secret in memory, and a loop that asked the keepers.

**Fix.** An image that has the secret, or has been handed a key, now replaces itself on `lock`, as it already did before a sleep. It says `locking` until then,
so the command waits. That also covers a `lock` that arrives while an `unlock` is starting the device, which had the same fault.

**Test.** `TestALockEndsTheAskingOfHubs`.
