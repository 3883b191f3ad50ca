# A rename was given up though its file lived on

**Found by** the simulator, and traced by a model testing 0.3.0 (seed 8590072962).

**Symptom.** The file was back under its old name, and `sync` said that a change was lost.

**Cause.** The rename of a lost placeholder was waived before another member's edit of that file came, and was never looked at again.

**Fix.** It is said again once its file has a firm edit.

**Test.** `TestARenameIsSaidAgainOnceAnEditBringsItsFileBack`.
