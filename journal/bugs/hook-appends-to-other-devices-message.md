# A hook appends to another device's commit message

**Found by** the tester of the fixes for SQLite. 0.2.0 has it too.

**Symptom.** Another device's `COMMIT_EDITMSG` arrives during a commit, and a hook then does `echo trailer >> $1`. The commit gets the other's message.

**Cause.** Only an open for reading got [the program's own version](commit-takes-another-devices-message.md). The append went to the folder's, and the result was then the last that this device had saved.

**Fix.** An open to append, or to read and write, gets the program's own version too. The mount remembers its last save of the message,
for one that goes to a conflict copy leaves the name's history, and git then read the message without the trailer.

**Left.** [A hook that touches or truncates the file](hook-touches-other-devices-message.md).

**Test.** `TestHookAppendsToItsOwnCommitsMessage`.

**Cost.** The two messages are then in conflict, so one stays as a conflict copy.
