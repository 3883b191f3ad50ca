# A rescue gave up a file just as its keeper came back

**Symptom.** A lone laptop's keeper goes down before it has passed a large file on, and the laptop is lost. The rescued machine waits for the file, rightly. When the keeper is back, the file is called lost and leaves the folder.

**Cause.** A depot's word that it lacks some content counts only once it has heard from the other keepers. But the session remembered what it had said before that, and counted it then. No listing shows an inventory, so nothing had it ask again.

**Fix.** What a depot lacked while a keeper was unheard is asked for once more when none is.

**Test.** `TestAMachineAsksAgainOnceAnAbsentKeeperIsBack` in `internal/replica`.
