# Two new devices that were on together never got the files

**Found by** a model testing 0.3.0.

**Symptom.** They listed every file and could read none, turn after turn.

**Cause.** A device asked the depot to finish its fill only with no member in reach, whether or not that member had the files.

**Fix.** It asks whenever it lacks synced content that neither the depot nor a member in reach offers, once those have reported.

**Test.** `TestAFillIsCutShortBesideAMemberThatLacksTheFilesToo`.
