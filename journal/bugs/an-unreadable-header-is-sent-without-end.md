# An unreadable header was sent without end

Found by the simulator, in seed 8600108292.

**Symptom.** A device deposited some hundred empty parcels a second.

**Cause.** A bare header of a version that a checkpoint had replaced was due for a member, and its envelope could not be read. So it left the parcel at the seal, and was noted as missing.
Nothing under a checkpoint stays missing if no peer supplies it, so it was due again at once. Why the envelope was gone is not traced.

**Fix.** A session offers such a header once. The checkpoint stands for it.

**Test.** `TestAnUnreadableHeaderUnderACheckpointIsNotSentWithoutEnd`.
