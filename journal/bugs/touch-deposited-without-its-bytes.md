# A change of mode was called deposited, and waited on the other device

**Found by** the simulator: seed 7710011657 at de8bb129. A model traced it.

**Symptom.** A device changed the mode of a save that it did not know to be synced. Another had saved over that. The change was called deposited, and without its author it waited, as did what followed it.

**Cause.** Such a change shows elsewhere only with the bytes that it names. A parcel leaves those out, since they come with the edit. But that edit had been replaced, and so went nowhere.

**Fix.** The bytes go with the change, if no current edit has them.

**Cost.** Those bytes, in the depot.

**Test.** `TestAChangeOfModeIsDepositedWithBytesThatNoEditHasAnyMore`.
