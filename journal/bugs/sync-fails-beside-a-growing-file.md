# `sync` failed while a new file went on growing

**Found by** a model testing the fix of [saving-an-ignored-file-sends-it](saving-an-ignored-file-sends-it.md), which caused it. No release had it.

**Symptom.** In a folder with rules anywhere, a program made a file with `O_EXCL` and wrote 200 kB/s to it, as a recorder or a download does. `status` said to run `lockbox sync`, which failed after 30 s with "no progress". The program's other saves stayed back too.

**Cause.** Such a file may be the next version of an ignored one, so it waited while it grew, for up to five minutes. `sync` could not end that.

**Fix.** Once a user asks for a sync, growth no longer extends the waits that have begun. So they end within ten seconds, which is inside the wait's own limit. To end them at once would send an ignored file whenever a `sync` met its save.

**Cost.** An ignored file's temporary one is sent if it is still being written ten seconds after a `sync`.

**Test.** `TestSyncSendsANewFileThatGoesOnGrowing`, `TestHurryBoundsTheWaitOfFilesThatGrow`.
