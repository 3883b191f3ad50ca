# An old conflict copy of git's index let a checkout revert commits

**Found by** the tester of the clients, in [an earlier fix](checkout-apart-reverts-commit.md).

**Symptom.** Work apart had once left a conflict copy of the index. Apart again, one device committed to `main` and left it, and the other checked out `main`. The next commit deleted what `main` had over the other branch.

**Cause.** History is searched only while a conflict is fresh, which was told by equal ranks. Beside an old copy every save raises the rank.

**Fix.** A conflict is also fresh if the index goes with a conflict copy of `HEAD`.

**Wrong guess.** That the losing index is saved after the `HEAD` that wins. git writes the index first, and a checkout of the present branch tags nothing anew.

**Test.** `TestOldCopyOfTheIndexHidesNoFreshConflict`.
