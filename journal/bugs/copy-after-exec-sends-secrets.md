# A copy after an exec sent secrets

**Found by** the tester of the mount's fixes.

**Symptom.** `cp -rv P . > log` sent `.env`.

**Cause.** A process's name was kept for a second, so `cp` was still known as the shell.

**Fix.** The name is read afresh for each new entry. That costs a look at the process for each, which was not timed.

**Test.** `TestCopyAfterAnExecIsHeld`.
