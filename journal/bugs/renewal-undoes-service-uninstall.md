# A waiting renewal put a home back in the keyring

**Found by** a model testing access to one's data in 0.3.0.

**Symptom.** After `service uninstall` and one start, the home opened with no passphrase, and the passphrase opened no backup.

**Cause.** Only `identity/keys` was moved. A secret sealed as the last file that it had opened, which was `identity/next`.

**Fix.** A move takes the next keys, those of a join, and the spares along, under the lock of the home. Only `identity/keys` says how a home is sealed. A home that is back in the keyring already has lost its passphrase, and stays there.

**Test.** `TestNothingStaysUnderASecretThatWasLeft` and `TestOnlyTheKeysSayHowAHomeIsSealed`.
