# A spent journal showed on a cache

**Found by** reading the fix of [chmod-hides-hot-journal](chmod-hides-hot-journal.md).

**Symptom.** A program died in a transaction, and another device replaced the database. On a cache that lacked the journal's content, SQLite said "unable to open database file".
Its first read had fetched the journal, which then vanished before it could be replayed. Had the cache dropped it again in between, it would have rolled the other device's database back.

**Cause.** Only its first bytes tell a hot journal from a diary, and the mount judges a name under a lock, where nothing may wait for content.

**Fix.** An `open` first fetches a journal that history says may be spent, and keeps it until it is judged. If nobody in reach has it, the `open` fails.

**Test.** `TestSpentJournalThatIsNotHereUndoesNothing`.

**Cost.** On a cache, opening `X-journal` fetches all of it, if another device than its author has written `X`.
