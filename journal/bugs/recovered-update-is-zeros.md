# A recovered update was zeros

**Symptom.** Found by the tester of the mount. Four bytes of an open file were changed, another device renamed it, and the first was killed.
Recovery made a file of 299,996 zeros and the four bytes, and deleted the draft.

**Cause.** A draft named its file by directory and name, and its base by a sum, which was looked for in that name's history. The history had
moved with the file, and recovery went on with an empty base.

**Fix.** A draft also has the file's id, its path and the reference to its base. Recovery takes the name that has the base now. If no
version has it, as with `--history-days 0` or an ignored file, the chunks are still on the disk, since the open file held them. So a start
pins them before anything is collected. Only if they are gone too does it write zeros, under a name that says `fragments`: keeping such a
draft for ever would give its user nothing. The new fields ride in a clear of an empty range, because 0.2.0 takes any unknown kind of record
for an end.

**Test.** `TestDraftFindsItsBase`.

**Not taken.** Searching every version for the base's sum would also serve drafts of 0.2.0, but finds nothing where there is no history.
Such an old draft of a renamed file ends as fragments.
