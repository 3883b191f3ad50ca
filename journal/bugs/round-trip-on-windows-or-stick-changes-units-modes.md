# A trip through a stick changed a unit's modes

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** 600 became 777.

**Cause.** As for [an untouched put](untouched-put-undoes-chmod-in-unit.md).

**Fix.** The same merge. A time that the disk has only rounded is kept too.

**Test.** `TestPutOfAnUntouchedUnitChangesNothing` covers the merge, on an ordinary disk.
