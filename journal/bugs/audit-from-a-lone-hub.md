# An audit report could be signed on part of the fleet

**Symptom.** With one emptied hub running and the others down, `admin audit` signed a report of only the evictions that had
come back to that hub, and said nothing.

**Cause.** Such a hub refuses lists of users and devices, but still lists the evictions that it has, so that they can be
followed. The audit was built on that list.

**What let it in.** One query served a view of progress, where part is useful, and a report, where part is wrong.

**Fix and test.** The audit first makes a call that such a hub refuses. `TestNoAuditFromAHubThatMayLackEvictions` failed
before that.
