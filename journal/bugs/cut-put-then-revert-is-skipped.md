# After a failed put, taking edits back was skipped

**Symptom.** Found by the tester who played the journal's admitted limits. The next `put` exited 0, and left the abandoned edits
in the folder.

**Cause.** Nothing was noted unless the whole `put` succeeded.

**Fix.** The importer says which items are done, and those are noted once they are durable, whatever else failed.

**Test.** `TestOneClashStopsNoOtherFileAndTheRestIsRemembered`.
