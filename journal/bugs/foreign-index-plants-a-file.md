# A forged index planted a file

**Found by** the tester of circles.

**Symptom.** An index directory made from the public log alone was put in a stopped home. The device signed its file as its own, and synced it.

**Cause.** Every other index was taken for an attic. Anyone can wrap for the device's key, and nothing checked who had signed the table. Resealing would even have signed it anew.

**Fix.** `join` and `init` note the old id in the sealed keys, for as long as the old keys are kept. An index counts only if this id or a former one signed each segment. Any other is left alone, and `status` names it.
Keys that 0.2.0 left halfway through a return have no such note. Until that return ends, an index counts if one of the old keys opens it.

**Test.** `TestIndexThatAnotherKeyWroteIsNotBelieved`. Its first form passed on the old code, since the planted file had content that the home lacked.
