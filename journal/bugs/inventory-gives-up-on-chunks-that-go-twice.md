# An inventory passed over small files whose chunks went twice

**Symptom.** Seed 9200008943 of `stocked`: two small new files were in no inventory of that device's until its next session.

**Cause.** Each shared its chunks with an ordinary parcel. One of those went just after the device had asked what the depot lacks, and the other just after it had asked again. It tried only twice.

**Fix.** It tries nine times. The bound is for a depot that lies.

**Test.** `TestAnInventoryKeepsAFileWhoseChunksGoTwice` in `test/sim`.
