# `sync` succeeded without an update that did not fit

**Found by** the tester of the fixes to copies and starts.

**Symptom.** A new version of a file did not fit on the second of two devices. `sync --wait all` succeeded there, and the file read as before.

**Cause.** `sync` looked for what does not fit among the listed files. An update is not listed until its content is here.

**Fix.** It looks among the waiting versions too, and so does its wait for a cache to make room.

`status` had the same fault, and said safe. It now names such an update, and counts it among the files that lack a second copy.

**Test.** `TestUpdateThatDoesNotFitIsNamed`.
