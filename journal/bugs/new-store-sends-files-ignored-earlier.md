# A new store sent files that had been ignored there long before

Found by a model testing the rules. Release 0.3.0 did not do it. `git init --bare`, typed in a project for `git init`, sent its ignored `logs/app.log` and `modules/api/.env`.

**Cause.** An ignored file that a store could need was remembered for the whole run, in case [a copy brought it ahead of the markers](ignore-rule-for-logs-empties-leveldb.md). Nothing tied it to that copy.

**Fix.** When a program begins a marker, such files below it are forgotten if another program began them, that copy is over, and ten seconds have passed. The same program may stall for any time.

**Cost.** A script that copies a store with one program for each file, and pauses that long before the markers, leaves the covered files ignored. `status` names them.

**Left.** A file that came by `put` or `rsync` is still remembered for the run. So is any, if the markers come only by renames or by `put`.

**Test.** `TestANewStoreTakesInOnlyWhatItsOwnCopyHasBrought`.
