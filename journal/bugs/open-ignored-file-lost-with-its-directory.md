# An open ignored file was lost with its directory

**Symptom.** Found by the tester of the mount. A program was making a directory's first ignored file when another device deleted the
directory. `close` failed, and after a restart the file was nowhere.

**Cause.** The ignored files' store gets a directory by copying it from the synced side, which no longer had it.

**Fix.** The store makes the directory itself. Behind that stands a rule for the whole kind: a save or a draft whose place is gone goes to
the root, marked `rescued`, and an ignored one under a name that any rules cover.

**Test.** `TestClosedFileOutlivesItsDirectory`.
