# The mount lags behind a command

**Found by** the second reader of `TestRestoreNamesALogThatItReplaces`, which had gained a `sync` between a `restore` and a use of the mount.

**Symptom.** Straight after `put` had ended, `stat` on the same device's mount gave the old size in 9 of 800 tries, and in 26 of 400 after a `PUT`. A read that followed each had the new bytes.


**Cause.** The kernel caches names and attributes, and is told of a change afterwards. Only `sync` waits for that, in `Mount.Settle`.

**Not fixed.** Every write of the API could settle too. It would then wait behind all other notices, those of other devices' changes included. That has been neither tried nor timed.

**Later.** See [one core for every mount](../mount-core.md).
