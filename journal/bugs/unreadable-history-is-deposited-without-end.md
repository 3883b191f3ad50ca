# A device deposited empty parcels without end

**Symptom.** Seed 9200008466 of `mishap-three`: a desktop sent 17,000 empty parcels in six minutes.

**Cause.** A replaced version under a checkpoint was due at the depot, and its envelope could not be read. It was left out of the parcel, and was due again at once. Only a stub was passed over in that case.
Why the envelope was unreadable is not traced.

**Fix.** Any version that a checkpoint calls dead is passed over for the session, if it cannot be read.

**Test.** `TestUnreadableHistoryUnderACheckpointIsNotDepositedWithoutEnd` in `test/sim`.
