# `audit --since` missed a late record

**Symptom.** Found by a model auditing the limits in the manual. A record that was signed before one report and reached the hubs after it was in no report but a full one.

**Cause.** Hubs and admins chose by the signer's date alone.

**Fix.** A hub notes with each circle when something last arrived, in a field of its log that was unused. Copying its share from other hubs is no arrival, or every new hub would make the next report a full one. An admin goes by when its home first had a notice.

**Test.** `TestAnAuditSinceHasWhatArrivedLate`.

**Left.** The time is lost if every hub that saw the arrival is emptied, one after the other, before the report.
