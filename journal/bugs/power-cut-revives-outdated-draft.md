# A power cut revived an outdated draft

**Symptom.** Found by the tester of clients. A change was drafted, then overwritten with the old bytes and synced. After a power cut the
change was back.

**Cause.** The draft's removal was not synced, and its base was current again.

**Fix.** The removal is synced.

**Test.** `TestRemovalIsDurable`.

**Cost.** One more sync when a file that had a draft is saved.
