# The manual's steps left out commits that were on no branch

**Found by** a model testing the fixes to units that followed 0.3.0.

**Symptom.** After the steps, a submodule lacked the other side's commit, though the outer repository referred to it. It was only in the copy, which the manual then lets the user delete.

**Cause.** The steps fetched `refs/*`. After `git submodule update`, a submodule is on no branch, so only `HEAD` leads to its new commits.

**Fix.** They fetch `HEAD` too.

**Test.** `TestTheManualsStepsKeepCommitsThatAreOnNoBranch`.
