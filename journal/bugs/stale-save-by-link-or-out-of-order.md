# Two ways of saving hid a stale buffer

**Symptom.** Found by the tester of the mount. A stale program deleted a file and linked a new one to its name, or overwrote it from back to
front. Neither left a conflict copy.

**Cause.** Only `create` and `rename` put an unseen version back. And a file counted as overwritten only by writes in order from its start.

**Fix.** Whatever takes the name puts it back, as in
[stale-overwrite-of-absent-file-deletes-it](stale-overwrite-of-absent-file-deletes-it.md). The ranges that were written are merged, whatever
their order.

**Test.** `TestSightingsFollowTheFileAndThePath`, `TestStaleOverwriteInAnyOrder`.
