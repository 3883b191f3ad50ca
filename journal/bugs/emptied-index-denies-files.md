# A store with no headers said that the folder was empty

**Found by** the tester of disks.

**Symptom.** With its segments and index gone and the empty file `filled` still there, a device denied synced files, and filled a new device with nothing.

**Cause.** The marker was believed by itself.

**Fix.** The home's file `synced`, outside the store, has the headers that were durable both here and on another member. A store that lacks any is not filled. A home of 0.2.0 has no such file at first, and is doubted if it has packs or checkpoints but no header.

Gaps in the segments' numbers prove nothing, since rewrites merge segments. Doubting every rebuilt index would have stopped offline work after a mere loss of a cache.

**Cost.** One small durable write a second while headers flow.

**Also.** A full disk collected the chunks of such a store, whose headers had yet to come back. It no longer does, and so stays full until room is made.

**Test.** `TestStoreThatHasLostItsHeadersDeniesNothing`, `TestFullDiskFreesNothingOfAStoreThatHasLostItsHeaders`.
