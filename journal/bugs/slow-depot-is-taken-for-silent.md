# A slow depot was taken for a silent one

**Symptom.** Found by a model testing the core of 0.3.0. At 8 kB/s a starting device served an old file and denied a new one, while it was collecting them.

**Cause.** The wait for a depot ended 3 s after its last whole frame. The time in which the device itself held back for its limit counted too.

**Fix.** Silence counts from the last part of a frame, and not at all while the device is not reading. Heartbeats still do not count.

**Test.** `TestADepotIsAwaitedForAsLongAsItIsOnlySlow`. Two tests on real processes passed without the fix, and were dropped: the fault needs one large parcel, and the author's pace decides their sizes.
