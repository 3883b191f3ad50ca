# Rules took objects and branches out of a repository

**Found by** the tester of clients.

**Symptom.** With `db/` and `release/` in the rules, `.git/objects/db/` and the branch `release/1.0` never reached another device.

**Cause.** Patterns were applied inside `.git`, which git never does.

**Fix.** Inside it, only the patterns that name `.git/` apply, and whatever covers the directory itself. Applying none was simpler, but would have sent what someone had asked to
keep, such as `.git/config` with a token in it. What is ignored already stays so: `status` names it, and `unignore` sends it. A bare repository is not recognised.

**Test.** `TestOnlyPatternsThatNameGitApplyInsideIt`.
