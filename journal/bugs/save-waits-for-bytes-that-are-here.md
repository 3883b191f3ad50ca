# A save waited for bytes that had come with another version

**Found by** the simulator: seed 7340005004 at 78eafea4. A model traced it.

**Symptom.** A keeper lost the parcel of a save. Its bytes reached a member with a later rename or link. There the save and all that followed it went on waiting for the author.

**Cause.** A device looked again for such bytes only if no member was known to have the version. The author was, though it was gone.

**Fix.** It also looks again for each waiting version that nobody in reach offers.

**Cost.** One lookup for each such version, at most every 3 s, after content has come or a holder has gone.

**Test.** `TestASaveWhoseBytesComeWithAnotherVersionTakesEffect`.
