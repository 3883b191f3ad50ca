# Emptying a reflog left conflict copies

**Found by** the tester of the last fixes.

**Symptom.** Two devices committed in turn. `git reflog expire --expire=now --all` on the first then left conflict copies in `.git/logs`.

**Cause.** A lock [counts from its last write](withheld-ref-lock-replaces-unseen-commit.md). git makes a reflog's lock before it reads the reflog, and writes nothing if every entry expires. So the lock seemed older than that read.

**Fix.** An empty lock's mtime is not looked at.

**Test.** `TestEmptyingAReflogInTurnMakesNoConflict`.
