# A kill loses an empty file that has been closed

**Symptom.** `touch f` succeeds, the device is killed at once, and there is no `f`.

**Cause.** A shell closes one descriptor before it writes, so a file that has never been written is saved only at its release. `close` does not wait for that. With no write it had no draft either.

**Fix.** Such a `close` appends the file's state to a draft, and fails if it cannot. An empty new file is recovered under its own name, since it cannot be half of anything.

**Cost.** `echo x > new` appends one more record to the draft that it had anyway. Programs that write before they close, such as `cp`, pay nothing.

**Test.** `TestAKillKeepsAnEmptyFileThatWasClosed`.
