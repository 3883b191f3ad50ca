# An emptied hub refused a circle that it had served

**Found by** a model testing the fix of [a revoked admin's circle](revoked-admin-founds-a-circle.md), which caused it. No release had it.

**Symptom.** Sam enrolled Bob with no hub in reach, and never ran another command. The hub served Bob's three devices, before and after Sam was revoked. It then lost its disk, and was refilled.
From then on it refused them all. `admin devices` exited 0 with no row, and `admin evict` of Bob's lost laptop said that no device of his had reached a hub. Enrolling Bob again mended it. Under 0.3.0 they all came back.

**Cause.** That fix took it that every honest enrolment is in a notice by the time of the revocation. One written offline is not, nor is any of 0.1.0.

**Fix.** A hub whose disk is newer than the revocation takes such a circle, unless its founding is dated after the revocation. The rule for an ended enrolment is the same.
Invariant: a loss of the hubs' disks shuts out no circle that they served before the revocation.

**Cost.** The founder chooses the date, so a revoked admin who sets a clock back gets an empty circle past such a hub. It opens nobody's folder, and admins can list and evict it. A real circle that is refused cannot be evicted, hears of no eviction, and under the hub policy does not unlock.
Having `revoke` list the enrolments of all that admin's circles would need no date. It would read every log, and not help with earlier revocations. It was not built.

**Test.** `TestARevokedAdminFoundsNoCircleAtEmptiedHubs`. Its refused circle is now dated, as each is that a release after 0.1.0 founds.
