# With the policy ended, a change of hubs locked a sleeper out

**Symptom.** Found by a model testing [the checks on changes of hubs](../changing-hubs.md). The policy had gone back to `local` while a laptop slept. With one hub down, another was given a new key, and the laptop did not unlock.

**Cause.** The checks ran only while the policy was `hub`. A device needs its share once more to hear that the policy has ended.

**Fix.** They run if a policy has ever been set, as the moving of shares does. Such an organisation may need `--without` when no share is left.

**Test.** `TestSleepersSharesAreKeptAfterThePolicyHasEnded`.
