# A listing failed while many saves were waiting

**Found by** [reading the fix for parts again](../fixes-read-again.md). No release had it.

**Symptom.** A metered desktop had heard of a later state of a log, and of 1,500 photos that `cp -r` was bringing. `ls` of the log's directory exited 1, four times of four:
"this device is still catching up: bring another member online". The laptop was online.

**Cause.** To find the later state, the device first indexed all the waiting versions, 128 in each hold of its lock. An open waited between those steps. A listing or a `stat` could not, so it took one step and failed.

**Fix.** It indexes them in one hold, and that error is gone. Each version is read once, and only if some part has been outgrown.

**Test.** `TestLaterStateIsFoundAmongManyThatWait`.
