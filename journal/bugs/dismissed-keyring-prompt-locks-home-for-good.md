# Dismissing the keyring's prompt shut a home for good

**Found by** a model testing the connectors in 0.3.0.

**Symptom.** `service install` said that the keyring now unlocked the home. Nothing did.

**Cause.** The library drops the flag that says a prompt was dismissed, so the home was sealed under a key that was nowhere.

**Fix.** Nothing is sealed under a secret until the keyring has given it back. `init`, `join` and `admin init` then ask for a passphrase. A keyring that prompts for each read prompts once more. A home that was shut cannot be mended.

**Test.** `TestAKeyringThatKeepsNothingSealsNothing`.
