# A slow restore held up the removal of a device

**Symptom.** Found by the tester of the pages. "Remove it" waited 75 s behind a download.

**Cause.** One mutex was held through every action.

**Fix.** Each page has its own.

**Test.** `TestSlowFormHoldsUpNoOtherPage`.

**Left.** A restore still waits for an earlier one.
