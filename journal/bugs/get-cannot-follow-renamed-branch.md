# get could not follow a file that became a directory in a unit

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** It failed each time, having replaced `HEAD`.

**Cause.** The stale file was in the way until the end.

**Fix.** The unit is built in an empty directory. See [units in local copies](../units-in-local-copies.md).

**Test.** `TestGetReplacesAUnitWhateverElseFails`.
