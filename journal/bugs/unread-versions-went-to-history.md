# Versions that nobody had read went to history

Recorded as a known fault of 0.4.0.

**Symptom.** Of six versions that were deleted unread at one name, a stale save brought back four. And the second run of `rsync --delete` deleted the conflict copy that its first had made.

**Cause.** Debts shared the bound on the sightings of ended programs. A conflict copy's deletion always counted as its user's choice.

**Fix.** Debts have no bound: each ends when its version is built on or leaves history. `rsync` gets `EPERM` for a conflict copy that no program here has read, and names it.

**Cost.** Such a mirror exits 23 until the conflict is settled or the copy is read.

**Tests.** `TestEveryVersionThatWasDeletedUnreadIsOwed`, `TestAMirrorDeletesNoConflictCopyThatNobodyHasRead`.
