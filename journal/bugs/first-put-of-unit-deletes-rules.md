# A unit's first `put` deleted the folder's rules

**Found by** a model testing [an earlier fix](put-of-unit-with-rules-saves-a-part.md), which caused it. No release had it.

**Symptom.** A directory of the folder had only rules. A `put` of a unit that lacked them deleted them, and the next `put` sent a file that they had covered.

**Cause.** Any such rules were taken for the unit's own, which had gone ahead.

**Fix.** The unit takes in those that it lacks.

**Test.** `TestAFirstPutOfAUnitKeepsTheFoldersRules`.
