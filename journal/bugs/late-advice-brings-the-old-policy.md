# Late advice brought the old policy

**Symptom.** `TestAKillAtAnyStepOfAChangeOfPolicy` failed once on a busy machine. A connected device did not follow a new unlock policy within a minute.

**Cause.** A hub read the policy, then asked the keepers about the device's pieces, and then sent both. If the policy changed meanwhile, that advice could arrive just after the new one. A device keeps only the last, and would be advised again only in an hour.
This is inferred: the failed run has no record of the messages, and the new test shows the old policy being sent after the change.

**Fix.** The hub reads the policy as it sends, under a lock of the session's. `TestAdviceThatWaitsForTheKeepersHasThePolicyOfItsEnd` fails without it.
