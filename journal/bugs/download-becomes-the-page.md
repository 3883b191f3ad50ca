# A downloaded file's markup became the page

**Symptom.** Found by the tester of the pages. After a failed download, the error page fetched its own address again, and showed
the file as Lockbox's page.

**Cause.** `refresh` in page.js took any answer for a page.

**Fix.** An attachment is not read, and the browser goes to Files.

**Test.** `TestUITakesNoFileForAPage`.
