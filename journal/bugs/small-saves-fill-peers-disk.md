# Small saves filled another device's disk

**Found by** the tester of disks. It is fixed only in part.

**Symptom.** 4,000 saves of 15 KB left a 40 MB disk with nothing free, and that device's own saves were refused.

**Cause.** Small saves are pushed on the urgent lane, and only the bulk lane checked for room.

**Fix.** Chunks that are pushed on either lane are refused once the margin is reached. What a reader has asked for still comes.

**Still open.** Headers are always taken, since a device without them gives wrong answers. Those of the 1,700 files that did not fit, and the reserve that grows with them,
took three quarters of the 2 MB margin. The device's own save now succeeds, but less than a twentieth is free.
No margin can hold all the headers that may yet come. To win it back the device would have to drop current files, which it promises not to do without `--cache-size`.

**Test.** `TestFilesThatDoNotFitAreNamedAndLeaveTheMargin`.
