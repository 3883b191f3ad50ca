# A release that was meant for a backup opened the stolen laptop

**Found by** a model testing 0.4.0.

**Symptom.** Ann tried her backup, and then the thief tried the laptop, which had newer keys. The admin's release opened the laptop, and not the backup.

**Cause.** A hub kept one ticket of a removed device, and the admin took the latest that any hub had.

**Fix.** A hub keeps each generation that has asked. With more than one, `admin release` lists them by date, and refuses until `--keys` picks one.

**Left.** A copy with the same keys as the laptop cannot be told from it. A thief who asks first after a release uses it up, though it opens nothing. Hubs of 0.4.0 still keep one ticket.

**Test.** `TestAReleaseForABackupDoesNotOpenTheStolenDisk`.
