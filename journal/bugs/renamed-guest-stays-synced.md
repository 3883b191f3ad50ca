# A hard link that is renamed again before a copy's rules come stays synced

This page is as of 0.2.1. [Local links](../local-links.md) says what format 4 has changed.

**Found by** the tester of the fixes to the mount.

**Symptom.** During a copy, a synced file with two names is moved over a held one, and from there to `.env`. The rules then cover `.env`, but what is written to it is sent.

**Cause.** A hold knows such a [guest](linked-file-over-held-one-is-sent.md) only by the name that it first took.

**Tried.** 369008a1 made it a guest under each new name. That [deleted a synced file elsewhere](renamed-guest-is-deleted-elsewhere.md), and once cut a hard link at `mv f f.bak; mv f.bak f`, so it is undone. To leave out names that are covered already would cure only the first.

**Test.** `test/known/testdata/renamed-guest-stays-synced.py`, expected to fail.
