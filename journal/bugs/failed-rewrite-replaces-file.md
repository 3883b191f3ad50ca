# A rewrite that had failed replaced the whole file

**Symptom.** Found by the tester of the mount. A rewrite got `ENOSPC`, space was freed, and its program closed the file. The cut-off file
replaced the whole one everywhere.

**Cause.** A failed write counted only if the save failed too.

**Fix.** A new or rewritten file that lacks a write is never saved: `close`, `fsync` and `sync` give that write's error. Dropping every file
that had ever had an error would lose the work of a program that waits for room and goes on. So the mark is lifted by a write that covers
the failed offset, or a truncation below it.

**Test.** `TestRewriteThatLacksAWriteIsDropped`.
