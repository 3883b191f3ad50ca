# An emptied hub that was alone called itself healthy

**Symptom.** Found by a model testing 0.3.0 and its fixes. It answered `/healthz` with 200, the next hub was emptied, and a sleeping laptop's share was lost.

**Cause.** With no peer it knew of no circle, so it counted no piece as owed.

**Fix.** A hub notes on its disk that this is new. It is unhealthy until it has had its whole share of the logs, and has counted the pieces for those. A restart does not clear that. `admin hubs` had said `ready` even of a hub that knew of missing pieces, and now goes by the same test.

**Test.** `TestAnEmptiedHubIsUnhealthyUntilItHasHeardEnoughOthers`.

**Cost.** The first hub of a new organisation cannot tell itself from an emptied one, and answers 503 until the others run. Letting the root key's home clear the note was rejected: an open console calls an emptied hub too.
