# `service uninstall` leaves a home in the keyring

**Found by** the tester of upgrades. **Not fixed.**

**Cause.** `install` reseals a home from its passphrase to the keyring. `uninstall` removes only the unit, and no command moves a home back.

**Design, untried.** Have `install` record the move. `uninstall` then asks for a passphrase once the device has stopped, and calls `identity.Reseal` with a secret that does not choose the keyring. Keeping a copy of the old key file is wrong, since it would keep keys that the device later erases.
