# `/healthz` was ready before the unlock pieces

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. Emptying hubs in turn, as the manual says, lost every sleeping device's share.

**Cause.** A hub made a piece only when another offered it, so it never knew that any was missing.

**Fix.** A healthy hub has every piece that the hubs in reach can give it. At its start it asks the other keepers about each member for which it has no file. It stays at 503 while a piece awaits a keeper that is down. The cost is one call for each 256 such members at each start, which without the hub policy is all of them. [A hub that says when it cannot work](../hub-readiness.md) has the options.

**Test.** `TestHubsCanBeEmptiedAsSoonAsEachIsHealthy` and `TestAHubIsUnhealthyWhileAPieceAwaitsAnAbsentKeeper`.
