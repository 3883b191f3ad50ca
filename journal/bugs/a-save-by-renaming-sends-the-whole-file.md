# A save by renaming sent the whole file

**Symptom.** Adding 300 bytes to each of 15 photos with exiftool uploaded all 45 MB, to a peer or to the depot. `sed -i`, rsync and office programs save the same way.

**Cause.** The mount cut the new file against the old one, so the store hardly grew. But a sender looked for shared chunks only in what a version replaces, and a temporary file replaces nothing.
`TestSmallEditOfALargeFileSendsLittle` allowed 3 MB for a file that compressed to 1.2.

**Fix.** The author remembers which version a new file was cut from, if a quarter or more is shared. After a restart, and on other devices, that is taken to be the file that it was renamed over.
Later changes to the model follow the new file, so that nobody retires the base first.
A member that deletes the model apart keeps its bytes while a large file in that directory has yet to come and the depot's labels are unread.

**Tests.** `TestASaveByRenamingSendsAPeerItsChangedChunks`, `TestASaveByRenamingDepositsItsChangedChunks`, `TestTheModelOfADepositedCopyOutlastsItsDeletion`, `TestAFileStaysUntilWhatWasCutFromItHasCome`, and the old test with bytes that do not compress.
