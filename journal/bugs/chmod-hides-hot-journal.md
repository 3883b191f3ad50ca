# A `chmod` hid the journal that a database needed

**Found by** the tester of the clients. 0.2.0 did not have it.

**Showed.** A program died in a transaction on one device. Another ran `chmod` or `touch` on the database, or deleted and restored it, and SQLite then found it malformed.

**Cause.** The mount hides a journal whose database another device has written since. It went by the database's last author, which any change of attributes moves.

**Fix.** It asks `files.IsSpentJournal`, as `get` does, which looks in history for the device that gave each file its bytes. That look no longer stops at a conflict copy.
The mount's own copy of the rule, and of SQLite's names, is gone.

**Also found.** The test first passed without the fix. The guess that a large journal could not be read without waiting was wrong: the mount judged a journal only as it first looked the name up.
So one that was spent later still showed. On the device where the program had died, it rolled the other device's database back to no rows. It is now judged again at each open.

**Tests.** `TestChangeOfAttributesHidesNoJournal`, `TestJournalThatWasSeenBeforeItWasSpentUndoesNothing`.

On a cache it [first has to be fetched](spent-journal-shows-on-a-cache.md).

**Cost.** Two reads of history when a hot journal is looked up.
