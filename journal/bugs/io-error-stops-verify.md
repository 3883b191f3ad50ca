# One unreadable block stopped `verify`

**Found by** the tester of disks.

**Symptom.** It failed with the raw error each time, repaired nothing, and the copy went on counting.

**Cause.** It read a pack in one call, and returned that call's error.

**Fix.** That of [io-error-stops-start](io-error-stops-start.md).

**Test.** `TestVerifyNamesAFileThatTheMediumCannotGive`.
