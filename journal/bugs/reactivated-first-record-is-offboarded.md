# Someone whose first record was made active again was offboarded

**Symptom.** Found by a model testing the fix for [second records](same-externalid-is-offboarded-while-active.md), before its release. Ann was deactivated, and created again with the same `externalId`. That duplicate was then deleted or deactivated. Making her first record active got a 409 for good, and her laptop was evicted after the grace.

**Cause.** A record took over its person's names only when it gained its `externalId`, so they could never go back.

**Fix.** It also takes them when it becomes active. A person's one active record has all the names under which they have devices.

**Test.** `TestAnEarlierRecordThatIsMadeActiveHasItsNamesAgain`.
