# A removed hub still counted as a hub

**Symptom.** Found by the tester of hubs. A device that reached only a removed hub said that an eviction was recorded on a hub.

**Cause.** It kept that connection until another hub answered, and went on believing it.

**Fix.** A device ignores `Stored` from an unlisted hub, and leaves it within 5 s. For devices of 0.2.0, such a hub sends no `Stored`.

**Test.** `TestARemovedHubRecordsNothing`.
