# A device that left during a renewal kept its signing key

**Found by** the tester of the operator's tools, by reading, and confirmed by a test that plants the renewal's file.

**Cause.** `identity/next` is a whole copy of the keys, and leaving erased the signing key only from `identity/keys`. A renewal that then finished put it back.

**Fix.** Leaving removes that file first. The keepers erase a leaver's pieces, so it is of no use by then. A renewal that is still under way fails, and stops the device.

**Test.** `TestLeaverDestroysItsKeyInAnUnfinishedRenewalToo`.
