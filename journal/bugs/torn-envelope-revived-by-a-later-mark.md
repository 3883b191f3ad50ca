# A torn envelope was revived by the mark of its second copy

Found by the simulator, in seed 8300000131.

**Symptom.** After two power cuts, a save showed ahead of the one that its program had made first.

**Cause.** The first cut kept the later envelope and lost the earlier, so the start ignored it as torn. Both came again, into the next segment. The second start took that copy's mark for the old one's, and the gap for damage, and entered it with its past unknown.

**Fix.** `torn` passes over the next segment's marks for the versions with which that segment itself goes on from the gap, without a break.

**Test.** `TestATornEnvelopeStaysIgnoredOnceItHasComeAgain`.
