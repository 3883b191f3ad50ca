# A rotation from a restored home shut circles out

**Found by** a model testing the fixes after 0.4.0, which does not have it.

**How it showed.** The root key's home and the hubs' disks were lost. Its backup refilled the hubs, and was rotated at once, as the guide says. Another admin's refill then brought back the enrolments that were newer than the backup, and they counted for nothing. Nothing had warned of it.

**Cause.** A rotation always [closed](../closing-a-revoked-admins-grants.md) the keys that it revoked. A revocation had been [given a check](revocation-at-emptied-hubs-shuts-users-out.md) for emptied hubs, and the rotation had not.

**Fix.** A rotation closes a key only if some hub has lost nothing since it was appointed, or every admin who stays has refilled the hubs. The revocation's other proof, a refill by that key itself, is worthless here: the home that gives it is the restored one. Otherwise the rotation goes through, exits 3, and says to run `admin revoke` after the refills. That now takes the root key's own admin too, and closes their former keys. It also serves for a key that 0.4.0 rotated away.

**Cost.** Until then, what the old key grants at a hub that has yet to hear may stand, as in 0.4.0.

**Test.** `TestARotationAtEmptiedHubsVoidsNothingThatAColleagueBringsBack`.
