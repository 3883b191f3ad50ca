# A stop during a rewrite synced half a file

**Found by** a model testing the mount.

**Symptom.** After a stop or a lock, the cut-off file had the name on every device.

**Cause.** Stopping saved every open file, whatever its program had yet to write.

**Fix.** At a stop, a rewrite that is still open never replaces the whole version. If one of its writes was refused, it stays a draft and goes beside that, as after a kill. Otherwise it may be complete, so it takes the name, and the whole version stays as a conflict copy. `down` and `lock` only draft it before they answer.

**Wrong guess.** Changing the stop alone did not do: the writer closed the file after its error, and that saved it.

**Later.** Giving it the name was wrong: see [the same fault in `sync`](sync-saves-half-a-rewrite.md).

**Tests.** `TestAStopDuringARewriteKeepsTheWholeVersion`, `TestAWriterThatAStopCutsOffReplacesNothing`.
