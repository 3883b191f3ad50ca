# A hard link that was renamed again before a copy's rules came stayed synced

**Found by** the tester of the fixes to the mount.

**Symptom.** During a copy, a synced file with two names was moved over a held one, and from there to `.env`. The rules then covered `.env`, but what was written to it was sent.

**Cause.** A hold knew such a [guest](linked-file-over-held-one-is-sent.md) only by the name that it first took.

**Fix.** A guest that is moved to a new name is a guest there too. One that takes a synced file's place is that file, as before.

**Test.** `TestLinkThatIsRenamedAgainIsPartedByItsRules`.
