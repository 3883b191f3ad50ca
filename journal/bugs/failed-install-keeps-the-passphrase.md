# A refused service took the passphrase away

**Found by** a model testing access to one's data in 0.3.0.

**Symptom.** With no systemd session, `install` moved the home to the keyring and failed, and `uninstall` failed before it moved it back.

**Cause.** Both returned at the manager's error.

**Fix.** A home is lent only while it has a service. A first service that is refused is removed, and the home moved back. `uninstall` removes the file and gives the passphrase back, and then reports the refusal.

**Test.** `TestARefusedServiceLeavesThePassphrase`.
