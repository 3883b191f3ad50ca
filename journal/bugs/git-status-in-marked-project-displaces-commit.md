# `git status` in a marked copy displaced a commit

**Found by** a model testing the clients after the first fixes to 0.3.0, which has it too.

**Symptom.** After `git status` in an untouched local copy of a marked project, `put` gave that copy the name. Another device's commit became the conflict copy.

**Cause.** Only the outermost unit was asked whether looks rewrite a file, and a marked one knows nothing of `.git/index`.

**Fix.** The folder is asked too, which goes by the innermost.

**Test.** `TestALookInsideAMarkedCopyIsNoEdit`.
