# A save was called deposited before the waiver that it needed

**Found by** the simulator: seed 7400110763, before this fix. A model traced it.

**Symptom.** A put was called deposited, and waited on the other member for a save that its author had lost.

**Cause.** The put followed a replaced save, whose bytes are not sent, so that it passes only with its successor. The author waived the lost save, and at once counted on that. It waited for a waiver to be deposited only for what follows the waived save by its needs, and not by way of a successor.

**Fix.** Until every waiver is elsewhere, nothing is deposited that follows a replaced, pending save without its bytes.

**Cost.** Such a save waits for one more parcel.

**Test.** `TestADepositWaitsForTheWaiverThatFreesItsPast`. It is only the seed, which a change may shift, and no scene.
