# `recover` deleted a synced file whose successor never came

**Found by** a model testing [the fix before this one](recover-takes-changes-that-never-show.md). No release had it.

**Symptom.** A laptop ran `gzip video` and was lost before `video.gz` reached the depot. After `recover` the folder had neither file. The video was in history, or with `--history-days 0` nowhere. 0.3.0 kept it.

**Cause.** `recover` waived the missing save so that the program's later changes would show, and the deletion was one of them.

**Fix.** `recover` waives nothing, so changes that belong together show in order even if their writer is lost for good. It fails naming the missing save and what waits for it.

The first try kept the waiver unless a deletion followed. But a program that appends an inbox to an archive and then rewrites the inbox lost the mail just the same, and no header tells that edit from a harmless one.

**Cost.** As in 0.3.0, a program's whole later changes cannot be had without the missing one. None of them has been called deposited. They are now [offered as copies](recover-leaves-whole-saves-out-of-reach.md).

**Test.** `TestRecoveryDeletesNoFileAfterASaveThatNeverArrived`, `TestRecoveryShowsWholeChangesAndNamesTheRest`.
