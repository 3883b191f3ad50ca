# An index overtook its open log

**Symptom.** Found by the tester of the mount. A process appended to an open file, and then wrote and closed its index. The other device got
the index without the record.

**Cause.** Appends waited up to 2 s for the keeper, and a close saved at once.

**Fix.** A close or fsync first saves what the same process has appended earlier to other files. A new file that was not opened to append is
left out, or a parallel copy would publish its halves. So are updates in place, which must not show half made.

**Test.** `TestIndexNeverOvertakesItsLog`.

**Cost.** A process that logs to the mount while it writes many files gets a version of its log with each.
