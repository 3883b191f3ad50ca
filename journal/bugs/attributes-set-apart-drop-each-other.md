# Attributes that were set apart dropped each other

**Found by** a model testing 0.3.0, in the area of real work.

**Symptom.** A comment from one device undid the other's tag and `chmod 600`.

**Cause.** All attributes came from one head.

**Fix.** A new field says at which count each was last changed, and each comes from the head with the highest. So a change to one attribute never undoes a change to another. It costs a few bytes and the attribute's name. Of two changes to the same one, one still wins. A device of 0.3.0 goes on showing one head's, and its next change keeps those. Merging against the file's edit needs no field, but takes a change back to the first value for no change.

**Test.** `TestAttributesThatAreSetApartMerge`.
