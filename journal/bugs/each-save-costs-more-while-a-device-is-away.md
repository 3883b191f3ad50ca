# Each save cost more than the last while the other devices were off

**Found by** a model testing 0.4.0.

**Symptom.** A save of 40 bytes cost 1.8 ms of CPU at first, 7 ms after 12,000 and 16 ms after 20,000.

**Cause.** After each deposit the device went through every parcel that the depot lists, several times.

**Fix.** The listing keeps [a list for each class of parcel](../listing-classes.md), and the sums of blocks of them.

**Test.** `TestASaveGoesThroughFewOfTheParcelsThatWait`.
