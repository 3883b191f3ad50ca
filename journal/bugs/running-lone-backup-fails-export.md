# A backup of a running lone device fails `export` (open)

**Found by** the tester of the fixes to `verify`. It is a cost of [the watermark in a circle of one](verify-passes-on-lone-device-without-older-segment.md), and 0.2.0 does not have it.

**Symptom.** A running lone device's home is copied in the order of names, and a file is saved after `store` is copied and 15 s or more before `synced` is. `export` writes every file from before the copy,
but exits 1 and advises another member. `verify` says that some changes are lost: 3 of 3 runs. One run of the copy clears it. The manual promises only copies of a stopped home.

**Cause,** read from the code. The watermark is newer than the store, and `Incomplete` and `bereft` ask only whether it is reached.

**Fix.** None. Two were weighed, and neither was built. Undoing the watermark would let `verify` and `export` pass on a device that has lost files. Ignoring it in a copied home would do so for every backup that
lacks a segment. The copy does lack the late save, so the alarm is true of that.

**Test.** `test/known/testdata/running-lone-backup-fails-export.py`, expected to fail.
