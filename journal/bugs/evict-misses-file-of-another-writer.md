# After a crash, evict did not name a file that only its target had

**Found by** reading [an earlier fix](evict-forgets-only-holder.md), which left it.

**Symptom.** C wrote a file that only B stored, and was evicted. A was killed, and `evict b` there said nothing of the file.

**Cause.** A kill forgets the members' reports of the last 15 s. A file with no known holder was put down to its author, and so to nobody if that had been removed.

**Fix.** Unless the target has just said what it holds, `evict` also names the files that have no known holder and whose author is no other member, as ones that may be on the target alone.

**Not chosen.** Saving the index sooner, which only shortens the time in which a kill forgets.

**Cost.** None.

**Test.** `TestFileOfAnEvictedWriterIsNamedThoughItsHoldersReportIsForgotten`.
