# The recovery key opened no backup that 0.2.1 had in the keyring

**Found by** a model testing access to one's data in 0.3.0.

**Symptom.** A home that `service install` had moved under 0.2.1 was backed up. After the upgrade, `recovery-key` said that it opened any copy. It opened none of those.

**Cause.** The key was the passphrase's, and led to the keyring's only through `identity/recovery`, which those copies lack.

**Fix.** The printed key has every key to which some copy may not lead, so it is twice as long in such a home. The home now keeps all its sealing keys, also past `service uninstall`. A key that 0.3.0 printed for such a home must be printed again. Secrets that earlier releases dropped from the home cannot be told from other homes' in the keyring, so the command says how to get the key of such a copy. See [the design](../recovery-key.md#a-home-remembers-its-secrets).

**Test.** `TestTheRecoveryKeyOpensCopiesThatFormat3Lent`.
