# `admin hubs` called a hub ready that took no eviction

**Symptom.** Found by a model that tested the fixes to 0.3.0. After every hub had lost its disk, another admin saw them all `ready`, while each new eviction stayed pending.

**Cause.** A hub's answer to a probe left out whether it had heard which admins are revoked.

**Fix.** Such a hub is `refilling`, and the row says to run `admin refill` in the root key's home. The reason is a trailing field of `Memory`, asked for only of a hub that is not ready.

`/healthz` stays at 200. The hub serves devices, and a supervisor that restarted it would gain nothing.

**The same kind.** While trying the fix we saw `admin enrolments` print an empty list at such hubs, and exit 0. It and `admin suspended` are now partial while every hub in reach is in that state. That costs `suspended` one more round.
After the root key's home has refilled them, what only a third admin's home has is still missing with no word.

**Test.** `TestAHubThatWaitsForTheRootKeysHomeIsNotReady`, `TestListsFromTheRegisterArePartialUntilTheHubsAreRefilled`.
