# The manual's steps for servers failed, and a removed package ran on

**Symptom.** The package made no `/etc/lockbox`. Removing it left its services running and enabled. On a home server, `lockbox unlock` asked for a secret that only root could read. With no keyring, `service install` advised a new secret, which could not work.

**Fix.** The package makes the directory, and its removal stops and disables the services that run its program. The unit of a user who is logged out has a condition on that program. A locked service names the credential that systemd gave it, which its user can read, and `unlock` uses that. The advice names the passphrase.

**Tests.** `TestRemovalStopsThePackagesServicesAndAnUpgradeDoesNot`, `TestAServerIsUnlockedWithTheSecretThatSystemdGaveIt`, `TestServiceInstallWithNoKeyringAsksForThePassphraseInAFile`, and `test/guest/run`.
