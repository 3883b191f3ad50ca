# `service uninstall` could lock a user out

**Found by** the tester of the network's fixes. It came with [service-uninstall-keeps-keyring](service-uninstall-keeps-keyring.md), and was never released.

**Symptom.** `uninstall` moved a home from the keyring back to its passphrase without asking for it. Someone who had forgotten it since `install` could no longer open the home.

**Cause.** `identity/former` holds the key that the passphrase gave, so the passphrase was not needed.

**Fix.** `TakeBack` changes nothing unless the passphrase gives that key. The service is removed either way. A damaged `identity/former` is now named, where the error used to blame the passphrase.

**Cost.** Without the passphrase the command exits 1, after it has removed the service.

**Test.** `TestServiceMovesAPassphraseToTheKeyring`.
