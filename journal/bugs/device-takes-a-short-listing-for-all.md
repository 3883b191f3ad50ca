# `recover` and `leave` took a short listing for all

**Found by** models testing 0.4.0.

**Symptom.** For 4.5 s after a keeper was cut off, `recover` said that a lost laptop had left nothing. `leave` exited 0 though the silent keeper had such work, which no other member could then open. Two devices that left at once each counted on the other to open it.

**Cause.** A listing is called short only once a keeper has been silent for a while, and only `sync` polled the keepers. `leave` ignored a short listing, asked once, and counted any other member with a slip.

**Fix.** `recover`, `leave` and the plan of an eviction poll the keepers, even with every member in reach. An answer that is short, late or missing is told as a hub that could not be asked. `leave` refuses while any removed device's work is unrecovered, or has not been shown to be absent since the removal. It asks again before each try to sign.

**Cost.** Beside a keeper that has just fallen silent, `recover` and `leave` take up to 4.5 s longer, and the plan of an eviction 1.5 s. After a removal, a device cannot leave until every keeper has answered once. It can still be evicted.

**Tests.** `TestWhatARemovedDeviceHasLeftIsKnownOnlyOnceEveryKeeperHasAnswered`, `TestNoDeviceLeavesUnrecoveredWorkToAnother`.
