# After a power cut, put spread the empty files that get had left

**Symptom.** Found by the tester of commands. The power failed just after `get`. The next `put` emptied every untouched file on
all devices.

**Cause.** `get` never synced its files, but the device synced its note that they were there.

**Fix.** Each file is synced before it is renamed into place, and an item is reported only once its directory is synced.

**Test.** `TestPowerCutAfterGetLosesNoCopy`.

**Cost.** On a busy machine with ext4, 10,000 files of 4 kB took 8.6 s, against 1.4 s in 0.2.0. One file of 200 MB took no longer.
One `syncfs` for a batch would be quicker, but is Linux's alone and waits for other programs' data.
