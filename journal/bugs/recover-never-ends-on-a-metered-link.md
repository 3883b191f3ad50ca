# `recover` never ended on a metered link

**Symptom.** Found by a model testing the depot of 0.3.0. The lost laptop had saved one file twice. It did the same on a disk that was over half full.

**Cause.** `recover` waited for the earlier save's bytes. Those are history, which such a device does not fetch.

**Fix.** Whatever something waits for is fetched. Versions that are being recovered pass the limits on history.

**Test.** `TestRecoveryFetchesReplacedSavesWhereHistoryIsPutOff`.
