# Someone who was created again stayed locked out, and was offboarded

**Symptom.** Found by a model testing the connectors of 0.3.0. Ann was deactivated, renamed and sent again with her `externalId`. The answer was 201, and after the grace her laptop was evicted.

**Cause.** An `externalId` was matched only against deleted records.

**Fix.** The new record takes the names that have devices from any deactivated record of that id. Nobody is offboarded while a record with their id is active, which protects the pairs that 0.3.0 has made. [The decision](../whose-a-name-is.md).

**Test.** `TestSomeoneDeactivatedAndCreatedAgainIsTheSamePerson`.
