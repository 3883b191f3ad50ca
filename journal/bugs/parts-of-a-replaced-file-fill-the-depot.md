# Parts of a replaced file filled the depot for ever

Found by the simulator, in seed 8510002696 of `tight-spare`.

**Symptom.** Two devices by turns never became level, and one sent a whole quota at each sitting.

**Cause.** The desktop had saved over the laptop's video, of which it had only the name. That save followed another file, which had to cross in parts. So the video stayed current on the laptop, which filled the depot with its parts.
The desktop refused them, but parts displace no parts, so its own never fitted.

**Fix.** No part is sent of a version that has one copy and that an admitted version replaces.

**Test.** `TestPartsOfAFileThatWasSavedOverKeepOutNoOthers` and `TestPartsThatAMemberHasNoUseForLeaveItRoom`.
