# A revoked admin founded a circle

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. Sam's home wrote an enrolment in Ann's name after every hub had heard of his revocation. The hubs served its circle.

**Cause.** An enrolment outlives its admin, as it must, and nothing asked whether it was from before the revocation.

**Fix.** A revoked admin can enter nothing in the register, so an enrolment of theirs that is not listed founds no new circle. An honest one, written with no hub in reach, is let in once the user is enrolled again, like one that has expired.

**Test.** `TestARevokedAdminFoundsNoCircle`.

**Left.** A hub that has lost its disk since the revocation, or cannot reach the circle's keepers, meets old circles as new ones, and takes this one too. So does any hub while the user has a later enrolment that it has seen no circle of. Refusing there would drop real users. Hubs' countersignatures would settle it.
