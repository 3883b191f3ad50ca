# `phrase > file` on a full stick exited 0, and the phrase was nowhere

**Found by** the tester who played public reports about other tools.

**Cause.** Output for people dropped its write errors, in every command. And the old phrase was revoked before the new one was printed.

**Fix.** The first failed write is kept, and fails the command. `phrase` [prints before it revokes](phrase-interrupted-leaves-no-owner.md).
`init` has founded its circle by then, so it says to run it again with `--new-circle`, which keeps the files. Printing the phrase on standard
error instead was rejected, since that often goes to a log.

**Cost.** A command that did its work, such as `evict`, now exits 1 if it cannot say so.

**Test.** `TestACommandWhoseOutputIsLostFails`.
