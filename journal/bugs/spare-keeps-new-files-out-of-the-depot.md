# A spare keeps new files out of the depot

**Symptom.** With a spare laptop off, an import of three quotas stalled between two devices that took turns, and a third device got synced files only by chance.
A full depot was sent the same backlog every minute. After thousands of saves, a short sitting deposited nothing.

**Cause.** A device sent whatever any member lacked, and the hub took each such parcel for the only copy. A small parcel was sent without asking for room, and a refusal was forgotten after a minute.
Nothing was deposited until every old label had been read.

**Fix.** Parcels name their holders, and a device [sends only what fits](../depot-sending.md) the room at their worth. Fresh saves go once the notes are read.

**Tests.** `TestAnImportOfThreeQuotasPassesASpare`, `TestAThirdDeviceGetsThreeQuotasPastASpare`, `TestABacklogThatDoesNotFitIsNotSent` and `TestASaveIsDepositedBeforeTheOldLabelsAreRead`.
