# A home did not open once the desktop had a second keyring

**Found by** the tester of situations from the field.

**Symptom.** After a first login with a password, `up` and `export` said that the secret was not in the keyring. It was, and unlocked.

**Cause.** The library searches one keyring: `login` if there is one, and else the default. So it looked in another than it had written to.

**Fix.** On Linux the secret is looked for in all of them, and the wait for an unlock watches the one that has it. If none lists it, the library is still asked, since that prompts
for a keyring which shows nothing while it is locked. Only GNOME's keyring was tried.

**Test.** `TestHomeOpensOnceTheDesktopHasASecondKeyring`.
