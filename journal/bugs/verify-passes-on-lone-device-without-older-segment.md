# `verify` passed on a lone device that had lost an earlier run's segment

**Found by** the tester of the record of clients' requests. 0.2.0 has it too, and [an earlier fix](verify-passes-on-lone-device-that-lost-files.md) had left it.

**Symptom.** A circle's only device lost the segment of an earlier run, and its index. Ten of eleven files were gone, and `verify` and `export` succeeded.

**Cause.** Each run has chains of its own, so no later header shows the gap. The watermark would, but it named only headers that another member had.

**Fix.** In a circle of one the watermark names all that is durable. `export` fails on a store that lacks some of that, and so does `verify`. The files cannot be brought back.

**Not chosen.** Taking a gap in the segments' numbers, or chunks that nothing names, for a loss. Compaction and abandoned writes leave both.

**Left.** The loss is told of only until the device has run once, since the watermark then follows the store, and `status` does not show it. The watermark is written with the index, so it lacks the last saves before a kill.

**Cost.** A lone device replaces one small file each time that it saves its index. No save waits for that. A copy of a running home [can be called damaged](running-lone-backup-fails-export.md).

**Test.** `TestVerifyFailsOnALoneDeviceThatHasLostEnvelopes`, with "an earlier run's segment".
