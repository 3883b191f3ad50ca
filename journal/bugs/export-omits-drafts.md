# `export` left out the drafts

**Symptom.** Found by the tester of upgrades. `export` of a killed home wrote the bytes from before a durable write, and exited 0.

**Cause.** Only a mount read the drafts: see [start-without-mount-skips-drafts](start-without-mount-skips-drafts.md).

**Fix.** `export` writes each draft as the file that a start would make of it, and fails, naming any that it cannot read. Saving them in the
folder first would have been simpler, but an evicted device may make no version, and that is when `export` is needed.

**Test.** `TestExportHasTheDrafts`.

**Cost.** The changed chunks of the drafts are held in memory during an export, since it writes nothing to the home.
