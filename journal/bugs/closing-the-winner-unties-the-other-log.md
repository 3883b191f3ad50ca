# Closing a database took the tie from another device's log

**Found by** the tester of the clients.

**Symptom.** A database was open on two devices. One committed, and its program was killed. The other committed and closed. The first commit was then only in a conflict copy of the log, which was never rescued.

**Cause.** Closing deletes the log that has the name. The side that stays is saved again with the attributes that were shown, which have the other side's tie.

**Fix.** A conflict copy with no tie of its own takes that of a version in history with the same bytes.

**Left.** With history off, the copy stays as it is.

**Test.** `TestLogThatLosesToAClosedOneKeepsADatabase`.
