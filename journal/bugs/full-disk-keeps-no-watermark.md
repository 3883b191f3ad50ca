# A full disk kept no watermark

**Found by** the tester of the fixes to copies and catching up.

**Symptom.** A deletion was synced while the disk was full, and the store was then lost. A stale member ended the refill, the file was back, and `status` said safe.

**Cause.** A deletion may spend the reserve, but the watermark could not. Its failed write was not tried again either.

**Fix.** It uses the deletions' part of the reserve, and is tried again until it is written. The old file's block comes free, so repeated writes take no more.

**Test.** `TestWatermarkIsKeptOnAFullDisk`.
