# A new secret was sent because a synced file had just left its name

**Found by** the tester of the mount.

**Symptom.** `mv .env env.example`, a rule for `.env`, and a new `.env` within ten seconds: it was synced.

**Cause.** Every rename by a program kept the old name synced for ten seconds, for the sake of editors. The folder's simulation excused it, with no limit of time.

**Fix.** Only a rename to a backup's name does so, only until the name is taken again, and only while no rules have changed. A test found the second of those: after a save by
`tar`, `rm` and a new file were still synced.

`mv .env .env.bak` and a new `.env`, under a rule that was there already, are just what an editor's save looks like. That file stays synced, and `status` names it.

**Test.** `TestNewFileAtANameThatASyncedOneHasLeftFollowsTheRules`. The simulation no longer excuses a file at a name that a synced one has left, nor every file while there is a
conflict copy somewhere.
