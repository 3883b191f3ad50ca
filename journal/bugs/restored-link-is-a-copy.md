# A restored link came back as a separate file

**Symptom.** Found by the tester who checked a record of clients' requests. If an earlier file of that name had been deleted too,
that one came back.

**Cause.** Deleting a link files no version under its name, so the earlier file hid it.

**Fix.** `DroppedNames` also looks at links that were dropped since.

**Test.** `TestDeletedLinkIsFoundBehindAnEarlierFileOfItsName`.
