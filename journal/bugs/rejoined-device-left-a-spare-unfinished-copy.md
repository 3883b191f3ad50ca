# A device that joined again left a second unfinished copy

**Found by** a test that a busy machine had made slow enough for its file to get a copy.

**Symptom.** A file was open when its device was evicted, or was killed and began a new circle. Afterwards there were two `unfinished` files, one of them out of date.

**Cause.** A draft replaces only the copy that this device wrote, and the device had a new id.

**Fix.** It also replaces one whose author is no member now. That must still have the draft's time in its name, be unchanged, and be no later than the draft.

**Test.** `TestADraftTakesThePlaceOfItsHalfInAnotherTenure`.
