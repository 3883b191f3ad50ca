# A revoked admin founded a circle by way of a hub that was cut off

**Found by** a model testing 0.4.0.

**Symptom.** Sam enrolled Ann again at a hub that had yet to hear of his revocation. After the heal every hub served that circle. So they did one that was founded there with an earlier date. A quota that he had set under the last possible date could never be raised, and `admin quota` exited 0.

**Cause.** The register took a revoked admin's notices from other hubs, and ordered quotas by the signer's date. A known circle was cleared by its founder's date.

**Fix.** A revocation [closes that admin's grants](../closing-a-revoked-admins-grants.md), and a circle goes by when a hub first held it. A revoked admin's quota counts as set before the revocation. `admin quota` fails if its notice has not won.

**Cost.** An honest grant that no hub in reach had is void too.

**Tests.** `TestARevokedAdminFoundsNothingByWayOfAHubThatIsCutOff`, `TestOnlyTheGrantsThatARevocationUpholdsCount` and `TestNoDateMakesARevokedAdminsQuotaLast`.
