# A device of 0.1.0 never heard of an eviction from a newer one

**Found by** the tester of the known issues.

**Symptom.** In a circle with no hub, an upgraded desktop evicted a laptop. A server still on 0.1.0, on the same network, gave the laptop a new file a minute later.

**Cause.** Each end hung up on the other's hello. The log itself has not changed.

**Fix.** A hello of protocol 1 is read, and answered in kind. The old device hangs up on the first session all the same, so in the next the new one waits for it to speak first. Once the logs agree
it is sent a frame that makes it say that it must be upgraded, as one of 0.1.1 is. Opening in protocol 1 would have saved that wait, but two devices that had both been upgraded could then each
take the other for old.

**Cost.** The news takes a second dial.

**Tests.** `TestOldAndNewTellEachOtherOfEvictionsWithNoHub`, with the released program, and `TestOnlyTheHelloOfProtocol1MeansAnything`. The latter replaces `TestOlderProtocolIsNamed`, which
required the hanging up. `TestOldAndNewSayWhichToUpgrade` still checks that both ends name the device to upgrade.
