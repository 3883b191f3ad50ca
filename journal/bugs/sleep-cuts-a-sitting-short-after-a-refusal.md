# A device slept with most of a sitting's parts unsent

**Symptom.** One run in six of a file of three quotas took a sitting more. The laptop had said that it was ready to sleep after a single part.

**Cause.** A part shares its lists with older parts. The depot said that it had such a list, and then dropped it with the old part, to make room for the new one's chunks.
It refused the parcel for the missing chunk. The device tries again after a quarter of a second, but counted as at rest meanwhile.

**Fix.** It is not at rest while a try is less than half a second away.

**Test.** `TestASleepWaitsForAParcelThatTheDepotHasLackedAChunkOf`.
