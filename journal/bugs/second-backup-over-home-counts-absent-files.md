# A second backup over a restored home counts files that are absent (open)

**Found by** the tester of the fixes to homes and stores. 0.2.0 has it too, and 5e56a1fe and e4edde58 missed it.

**Symptom.** The older of two backups is put back and used, and the newer is copied over it. The device says that it is safe, with two copies of three files that it cannot read.

**Cause,** read from the code and not confirmed. A whole restored home reaches its own watermark, so pack numbers are used again. A backup without `synced` leaves the home's own, so it is not taken for a copy.

**Fix.** None has been tried: it was found too late for one to be tested.

**Test.** `test/known/testdata/second-backup-over-home-counts-absent-files.py`, expected to fail.
