# After a crash, `evict` did not name a file that only its target had

**Found by** the tester of the core.

**Symptom.** The file was listed with no copies, and `evict` said nothing of it.

**Cause.** `OnlyOn` went by the target's report alone, which a kill or a rebuilt index forgets.

**Fix.** It also names the current files that the target wrote, and that nobody is known to hold. After a rebuild that can name a file which an offline member has.

**Left.** A file that another device wrote, and that only the target still has, was [seen to later](evict-misses-file-of-another-writer.md).

**Test.** `TestOnlyHolderIsNamedThoughItsReportIsForgotten`.
