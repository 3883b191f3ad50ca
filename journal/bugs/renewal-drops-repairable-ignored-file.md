# New keys dropped an ignored file that could have been repaired

**Found by** the tester of the operator's tools.

**Symptom.** One bit flipped in a segment of `ignored/`. Every file still read, from the index. After a renewal of the keys, one was gone.

**Cause.** The new tenure goes by the segments alone, and there is no member to supply an envelope.

**Fix.** If a segment is flawed, the old replica is opened and verified first, which writes the envelope again from the index.

**Test.** `TestIgnoredFileWithADamagedEnvelopeOutlastsNewKeys`.
