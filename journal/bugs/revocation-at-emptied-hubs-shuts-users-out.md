# A revocation at emptied hubs shuts users out

**Found by** a model testing the fixes after 0.4.0, which does not have it.

**How it showed.** Every hub lost its disk, and the root key's home then revoked an admin. It reported success. Another admin's refill brought that admin's enrolments back, but they counted for nothing, so the hubs refused everyone whom that admin had enrolled.

**Cause.** [A closing](../closing-a-revoked-admins-grants.md) upholds the grants that the root key's home knows once it has heard a hub. An emptied hub tells it none.

**Fix.** A revocation closes only if some hub in reach has lost nothing since that admin was appointed, or has been refilled by them. Otherwise it revokes, exits 3, and asks for a refill and a second run, which closes.

**Cost.** Until that second run, what the admin grants at a hub that is cut off may stand, as in 0.4.0. A second run before the refill voids what is missing, as the first has warned.

**Test.** `TestARevocationAtEmptiedHubsVoidsNothingThatAColleagueBringsBack`.
