# A wait never ended beside a member of 0.3.1

**Symptom.** In a circle with a standby, one member was put back to 0.3.1. On the other, `put` and `sync` never returned, even with `--timeout`.

**Cause.** The old device still collected from the depot, which then dropped the parcel. Its report was refused, since it had no slip for the standby.
So the author saw a save that was neither synced nor deposited, and deposited it again. Each round counted as progress.

**Fix.** Members already pass such a device no files. The depot now refuses it too, as it does one of 0.3.0, and keeps its parcels until it is upgraded.

**Test.** `TestAWaitEndsThoughAMemberIsPutBackTo031` in `test/e2e/rescue`.
