# A restored home was said to be in this machine's keyring

**Found by** a model testing access to one's data in 0.3.0.

**Symptom.** `init --new-circle` said so, though only the lost machine's keyring and the recovery key opened it.

**Cause.** The message went by the header, which does not say whose keyring.

**Fix.** It no longer claims this machine. If a recovery key opened the home, it says to keep that, and how to move the home.

**Test.** `TestARecoveryKeyOpensABackupWithoutItsKeyring`.
