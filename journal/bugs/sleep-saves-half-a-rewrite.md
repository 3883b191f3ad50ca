# A sleep saves half a rewrite

Found by a model testing 0.3.0 and its fixes. If the lid was closed while a program rewrote a file, the other devices had the half-written one under its name until the laptop woke.

**Cause.** The warning of a sleep saved all open files, as `lockbox sync` does.

**Fix.** It saves them as a stop does. A rewrite that is still open stays a draft, on this disk, and the status names the file as unsaved.

`lockbox sync` [did the same](sync-saves-half-a-rewrite.md).

**Test.** `TestASleepDuringARewriteKeepsTheWholeVersion`.
