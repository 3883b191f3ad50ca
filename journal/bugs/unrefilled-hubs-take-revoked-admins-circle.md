# Hubs went on serving a revoked admin's circle after their refill

**Symptom.** Emptied hubs took a circle that a revoked admin had enrolled, and served it even once they knew. Refilled ones took one that was backdated.

**Cause.** The issuer was judged once, when the circle was new to a hub, and a date of the founder's choosing could excuse it.

**Fix.** It is [judged at every session](../enrolments-at-each-session.md), and no date clears a circle.

**Test.** `TestHubsThatTookARevokedAdminsCircleUnawaresStopServingIt`, `TestAHubThatIsCutOffTakesNoRevokedAdminsCircle`, `TestAfterALossOfDisksAndARotationNoDateClearsACircle`.
