# `service uninstall` left a home in the keyring

**Found by** the tester of upgrades.

**Symptom.** After `service install` and `service uninstall`, the home's passphrase no longer opened it, as for an `export` on another machine.

**Cause.** `install` reseals a home from its passphrase to the keyring, and no command moved it back.

**Fix.** `install` keeps the key that the passphrase gave in `identity/former`, sealed as the keys now are. `uninstall` reseals the current keys under it, once the device has stopped, and deletes it.
Keeping a copy of the old key file would be wrong, since it would keep keys that the device later erases.

**What is left.** A home that 0.2.0 or earlier moved has no such file, and stays in the keyring.

**Test.** `TestServiceMovesAPassphraseToTheKeyring`.
