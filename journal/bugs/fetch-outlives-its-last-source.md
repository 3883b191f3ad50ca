# A device counted files as incoming for ever

**Found by** the simulator: seed 7400126218 at de8bb129. A model traced it.

**Symptom.** Every holder of three files had lost its disk. A device went on counting them as incoming, which holds up `sync`, in place of saying that they have no copy.

**Cause.** It began to fetch them on the strength of old reports. One member refused, and the fetches stayed, since a second was still thought to have them. That one's report then came before it was asked. Nothing looked at the fetches again.

**Fix.** They are looked over whenever a report may have lost a copy.

**Test.** `TestAFetchEndsWhenItsLastSourceReportsThatItLacksTheFile`. The fix shifts the seed, so its pass shows nothing.
