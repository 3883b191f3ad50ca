# A bundle that was got under another name was merged by put

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** The result had files of both sides.

**Cause.** Only the local name said whether it was a unit.

**Fix.** A copy that was got from a bundle is one. See [units in local copies](../units-in-local-copies.md).

**Test.** `TestPutKeepsTheSidesOfAUnitApart`.
