# A lost laptop's parcels filled the depot for good

**Symptom.** With a spare that stayed off, a laptop was lost and replaced. Every file was on two members, and yet the depot refused new saves, turn after turn.

**Cause.** A depot drops nothing that fewer than two of today's members have signed for. The replacement had no slip for the old parcels, so it could not.

**Fix.** A member gives it their keys, and it signs as a guest. See [parts and keys](../depot-parts.md).

**Test.** `TestANewcomerFreesWhatALostLaptopLeftForASpare`.
