# `verify` passed on a lone device that had lost files

**Found by** the tester of the core, by damaging each file of a home in turn.

**Symptom.** A circle's only device was killed, and the first block of its newest segment was zeroed. Forty files were gone, and `verify` and `export` succeeded. So did `verify` for files under a checkpoint.

**Cause.** Both copies of a segment's table begin in that block, and a segment with no table was not read for its marks. `verify` counted neither what a checkpoint lists nor a newest segment that is gone.
A device with peers has its watermark for all three.

**Fix.** The marks are read without the table, and `verify` counts all three, as changes whose names are unknown. The files cannot be brought back: their keys were wrapped under the table.

**Limits.** A newest segment that is gone is told of only until the next start, since the next segment takes over the note. The loss of an older one
has [its own entry](verify-passes-on-lone-device-without-older-segment.md).

**Test.** `TestVerifyFailsOnALoneDeviceThatHasLostEnvelopes`.
