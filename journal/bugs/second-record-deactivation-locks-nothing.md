# Deactivating a second record locked nothing

**Symptom.** Found by a model testing the connectors of 0.3.0. A directory that had lost its ids sent Ann again under a new name. Deactivating that record got 200, and her laptop unlocked.

**Cause.** Two active records could share an `externalId`, and shared no names.

**Fix.** The second is refused with 409, which names the first. The server warns at its start of pairs that 0.3.0 has made. [The decision](../whose-a-name-is.md).

**Test.** `TestAnActivePersonGetsNoSecondRecord`.
