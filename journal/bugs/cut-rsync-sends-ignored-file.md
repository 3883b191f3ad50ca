# A cut rsync sends part of an ignored file

**Found by** the tester of the mount's fixes.

**Symptom.** After a stop during rsync, `.secret.db.nK274I` was sent.

**Cause.** The temporary file is only held, and is judged by its own name.

**Fix.** None yet. Judging by `Staged` was turned down on reading: it would also ignore `.env.sample` for good.

**Test.** The tester's script. There is no test in Go yet.
