# A merge undid a complete deposit, again and again

Found by the simulator, in seed 8600105828.

**Symptom.** A device deposited one version thousands of times in a few seconds.

**Cause.** One parcel had the version without its chunks. It was then deposited complete, and the two were merged. The merge went by the first label, so the result lacked the chunks, and the version was due again. The simulator merges at two parcels. At 32, a round would take that many.

**Fix.** A content that any parcel of a batch has complete stays so.

**Test.** `TestAMergeKeepsCompleteWhatOneParcelHasSo`.
