# An empty file in a unit's copy was never deposited

**Symptom.** Two devices committed apart in eight repositories, and one learned of it from the depot. In 3 runs of 5, `sync --wait deposited` then exited 3. The four to six files that it waited for were all empty, such as Mercurial's `undo.bookmarks`.

**Cause.** A file counts as deposited once a label names its content. `picks` named a content with no bytes only in the parcel that had its header, and otherwise set it aside for the rest of the session.
But a file in a unit is saved only with the unit's bulk content (`laneThatSaves`), and its header may leave after an urgent commit. So the two could part. Once such a version had settled, nothing else counted it as needing no content.

**Wrong guesses.** `Listing.KeptFor`, and chunks shared with a collected parcel. No file with bytes was waiting.

**Fix.** An empty file is named in a later label, like any other. So is a version that still waits, since it may become a file.

**Test.** `TestAnEmptyFileIsDepositedAfterItsHeader`. It needs a change in bulk: with an urgent one it passed without the fix.

**Not taken.** `deposited` could count each empty file whose header is elsewhere. It works on sets, and would have to read each version.
