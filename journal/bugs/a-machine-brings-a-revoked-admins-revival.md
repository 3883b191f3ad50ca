# A revoked admin could bring an evicted standby back

**Found by** a model reading the fixes after 0.4.0, which has no revivals. It takes an altered program, so only a test in Go shows it.

**How it showed.** Someone with a revoked admin's key, an evicted standby's keys and the phrase signed [a revival](../evicted-standbys.md) and a join. The new machine delivered both, and the hubs listed it as a member.

**Cause.** A device is believed if it is live once its records are added. Every other join rests on a member's signature, but a revival rests on an admin's alone. Revocation has no part in validity, since all must agree on that.

**Fix.** Validity is as it was, and the way in is closed. A hub takes a revival from a device or a helpdesk only while its signer serves. A device, which has no register, takes one only from a hub or a sponsor. The admin's ledger now keeps each revival, so that a refill brings back one whose key has since been rotated away.

**Cost.** A device that was evicted before a revival hears of that from a hub, and not from the rescued machine.

**Left.** A hub that has yet to hear of the revocation takes the revival, as it does anything from that admin. The others then take it from that hub.

**Test.** `TestAMachineBringsOnlyAServingAdminsRevival`, `TestARevivalOutlastsARotationAndEmptiedHubs`, `TestAnAdminRevivesAStandbyOnlyOnceNoMemberIsLeft`.
