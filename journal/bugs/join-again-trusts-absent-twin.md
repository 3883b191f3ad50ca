# A whole file gave way to a twin that had no content

**Found by** the tester of circles.

**Symptom.** The same bytes had been saved at the same path on a device that died before it sent them. A returning tablet dropped its own copy, the only whole one.

**Cause.** `Beside` took any version with the same sum for "the same bytes are there", even a placeholder.

**Fix.** The twin must be whole on this device. Otherwise the file is saved beside it, and the two show as one.

**Test.** `TestAbsentTwinDoesNotKeepAFileFromComingBack`.
