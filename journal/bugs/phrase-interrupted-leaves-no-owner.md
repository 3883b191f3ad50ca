# Ctrl-C during `phrase` left a circle with no owner

**Found by** the tester of membership.

**Symptom.** With a member asleep, `phrase` seemed to hang. Ctrl-C then left the old phrase revoked, and the new one never shown.

**Cause.** The device stored the record, waited up to 2 s for others to confirm it, and only then returned the phrase.

**Fix.** There are two steps. The device signs the record, keeps it in memory and returns the phrase. The command prints that, syncs it if the output is a
file, and then confirms. A kill at any point leaves either the old phrase in force or the new one written. With `--json` the one value is written in two parts,
the phrase first. The confirmation is refused if the log has grown meanwhile, since a record beside a change of phrase can be void.

Letting the command choose the phrase would have needed no state on the device. But a program could then have chosen one that was revoked before, which leaves no owner.

**What is left.** `POST /v1/phrase` without `propose` is released, and has one step. It no longer waits for other devices, so a caller
is exposed for one fsync, and its `holders` are usually empty.

**Test.** `TestTheOldPhraseWorksUntilTheNewOneIsShown`.
