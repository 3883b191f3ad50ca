# Renaming a file called `index` broke a unit's seal

**Found by** a model testing the fixes to units that followed 0.3.0.

**Symptom.** After `mv index old` and a new `index` in a marked directory, the side that was changed last lost the name in the next conflict. On 0.3.0 it kept it.

**Cause.** A version named `index` or `dirstate` counts in the sum by its name alone, and only once. A renamed file keeps its version with the old name. So a walk counted the two once, and the running sum cancelled them. The sound state then passed for a torn one.

**Fix.** A change that adds or removes such a name sums the unit afresh, or has no sum if the unit is large. The invariant is that a seal has what a walk of its state would give.

**Test.** `TestTheSealSurvivesRenamingAFileWithTheNameOfALook`.
