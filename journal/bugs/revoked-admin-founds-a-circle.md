# A revoked admin founded a circle

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. Sam's home wrote an enrolment in Ann's name after every hub had heard of his revocation. The hubs served its circle.

**Cause.** An enrolment outlives its admin, as it must, and nothing asked whether it was from before the revocation.

**Fix.** A revoked admin can enter nothing in the register, so an enrolment of theirs that is not listed founds no new circle. An honest one, written with no hub in reach, is let in once the user is enrolled again, like one that has expired.

**Test.** `TestARevokedAdminFoundsNoCircle`.

**After a loss of the disks** hubs took such a circle too, for fear of dropping real users. But `revoke` first copies the hubs' notices, so the refill that brings the revocation brings the listed enrolments as well. The exception now covers only a founding that is not dated after the revocation: `TestARevokedAdminFoundsNoCircleAtEmptiedHubs`.
Dropping it altogether [shut out real users](emptied-hub-refuses-a-circle-it-served.md).

**Left.** Hubs that have all been emptied and not yet refilled know no revocation and no enrolment, and must take every circle. After [a loss of disks](undated-founding-passes-a-revocation.md) a hub takes an undated or backdated founding. A hub that cannot reach the circle's keepers takes it, and so does any while the user has a later enrolment that it has seen no circle of.

**Later.** The exception for a founding's date [was deleted](../enrolments-at-each-session.md).
