# `get` deleted the last copy of a commit

**Found by** a model testing the clients after the first fixes to 0.3.0, which has it too.

**Symptom.** A `put` of a repository had not synced when the device lost its store. The next `get` replaced the local `.git`, and set nothing aside.

**Cause.** `Untouched` took any file that matched its note for one that the folder had. Only `put` asked whether an unsynced save was lost.

**Fix.** It asks the same question.

**Test.** `TestGetKeepsAUnitWhosePutWasLost`.
