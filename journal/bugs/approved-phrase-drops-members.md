# Approving a phrase put out a device that had joined since the request

**Symptom.** Found by the tester of hubs. Ann asked for a new phrase, found the old one and invited a phone. The approval left the phone `held`.

**Cause.** The record cites the log as it was at the request, so it voids the old phrase's later joins.

**Fix.** The admin works out the log that would result, before the question and again after it, and refuses if a member would be lost. The rule itself cannot change, since stored logs must give the same members.

**Test.** `TestAnApprovalDropsNoMember`.

**Left.** A join that has reached no hub is still voided.
