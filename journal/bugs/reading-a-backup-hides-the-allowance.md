# Reading a backup hid an allowance

**Symptom.** Found by a model testing 0.3.0 and its fixes. After an `export` of a backup, admins no longer saw the laptop's offline allowance, which went on working.

**Cause.** A keeper took any unlock that stated no allowance to end it. Admins also went by whichever keeper had released last, which may never have heard of it.

**Fix.** An allowance that the home itself has noted ends in the account only by that home's word, its renewal or its time. Admins show one that any keeper takes to last.

**Test.** `TestReadingABackupHidesNoAllowance`, `TestAKeeperThatMissedAnAllowanceDoesNotHideIt`.

**Cost.** A device of 0.3.0 that ends its allowance shows it until it has renewed its keys. The feed repeats the allowance with the backup's unlock.
