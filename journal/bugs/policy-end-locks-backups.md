# Ending the policy locked its backups

**Symptom.** Found by a model testing 0.3.0 and its fixes. After `policy --unlock local`, a backup from the time of the hub policy needed `restore-shares` and the owner phrase.

**Cause.** The device withdrew its share, on the belief that a piece which stays opens nothing. It opens the backups.

**Fix.** The pieces stay until the device is evicted or leaves.

**Test.** `TestABackupOpensAfterThePolicyHasEnded`.

**Left.** Pieces that 0.3.0 has withdrawn still need `restore-shares`.
