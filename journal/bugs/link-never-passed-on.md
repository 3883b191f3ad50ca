# Members showed different folders because one kept a header to itself

**Symptom.** In one simulated schedule of 40,000, one member showed a file and the others showed it beside a conflict
copy, for good.

**Cause.** After a power cut, one device alone had the envelope of a version whose content was lost everywhere. A later
version replaced it, which made its own replacement of an older file take effect. The device announces such a header
once it gives up on the content, and it looked for fetches to give up only when something was replaced. Here the last
peer said "I lack that chunk" just afterwards.

**What let it in.** Giving up needs two conditions, replaced and no source left, and only the first triggered the look.

**Fix and test.** Losing the last source triggers it too. The simulator's comparison of the members' folders holds it.
