# Put dropped a mode or attribute that only the folder had changed

**Symptom.** Found by the tester of commands. A file that was made private became readable again when the local copy gained an
attribute.

**Cause.** One digest covers the mode and all attributes.

**Fix.** `put` tries each side's mode with the other's attributes against that digest, so old notes need no new format.

**Test.** `TestPutMergesAModeWithAnAttribute`.

**Left.** If both sides change attributes, the local ones win. A script shows it.

**Weighed for that.** A merge needs the attributes that the copy started from, and the note has only their digest. History has them for the first merge, but not for the next, since no version then has just the copy's.
