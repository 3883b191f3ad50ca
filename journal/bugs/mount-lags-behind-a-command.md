# The mount lags behind a command

**Open. Found by** the second reader of `TestRestoreNamesALogThatItReplaces`, which had gained a `sync` between a `restore` and a use of the mount.

**Symptom.** Straight after `put` had ended, `stat` on the same device's mount gave the old size in 9 of 800 tries, and in 26 of 400 after a `PUT`. A read that followed each had the new bytes.
[The script](../../test/known/testdata/mount-lags-behind-a-command.py) shows it.

**Cause.** The kernel caches names and attributes, and is told of a change afterwards. Only `sync` waits for that, in `Mount.Settle`.

**Not fixed.** Every write of the API could settle too. It would then wait behind all other notices, those of other devices' changes included. That has been neither tried nor timed.
