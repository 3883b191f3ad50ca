# With history off, a log that comes back at a join may find its database forgotten (open)

**Found by** varying the script of [a bug like it](rejoined-log-is-lost-without-history.md).

**Symptom.** A laptop commits to a log offline, and is evicted. The circle changes the database, and the laptop joins again. The log comes back as a conflict copy, and no database fits it.

**Cause.** A version that the circle has had is not brought back, even if a log that does come back is tied to it.

**Fix.** None has been tried. The join would have to bring back that version with the log.

**Test.** `test/known/testdata/rejoined-log-of-changed-database-is-lost.py`, expected to fail.
