# After a failed put, edits conflicted with one's own

**Symptom.** Found by the tester who played the journal's admitted limits. Editing again made some 200 conflict copies.

**Cause.** Nothing was noted unless the whole `put` succeeded.

**Fix.** See [cut-put-then-revert-is-skipped](cut-put-then-revert-is-skipped.md).

**Test.** `TestOneClashStopsNoOtherFileAndTheRestIsRemembered`.
