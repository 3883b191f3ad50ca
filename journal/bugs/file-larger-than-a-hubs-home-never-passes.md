# A file larger than a hub's home was never deposited

**Found by** the tester of [the fix for refused files](refused-file-keeps-the-depot-full.md), which caused it.

**How it showed.** A hub had a home of 60 MB and a large `--depot`. Release 0.3.0 took a file of 140 MB in three tries. Now the hub dropped all of it every two minutes, and the device sent it again.

**Cause.** A tight home dropped the chunks of each upload that had paused, though they had moved to the store, and the device had paused only because it was refused.

**Fix.** It does so only if there is no store, or the last move to that failed. Invariant: chunks are not dropped for room that is coming anyway.

**Test.** `TestAFileLargerThanTheHomePassesToTheStore`.
