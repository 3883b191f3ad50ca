# `service uninstall` missed the service's home

**Found by** the tester of the network's fixes.

**Symptom.** After `service install --home DIR`, a plain `uninstall` left that home in the keyring, and said nothing.

**Cause.** It removes the one service whatever its home, but gave the passphrase back only to the command's own.

**Fix.** It reads the home from the unit before it removes that, and sees to both.

**Test.** `TestServiceMovesAPassphraseToTheKeyring`, `TestTheCommandIsReadBack`.
