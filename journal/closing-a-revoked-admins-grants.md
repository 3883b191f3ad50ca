# Closing a revoked admin's grants

A hub that is cut off goes on obeying an admin who has been revoked, and afterwards passes their notices on. The register merges by union, so every hub took them. An enrolment among them founded a circle in any name, even after all hubs knew.

| Option | Verdict |
|---|---|
| Refuse a notice that is dated after the revocation | The thief dates it. |
| Go by when each hub first held it | Each home has its own time, and an emptied hub holds every notice for the first time. Hubs would disagree for good. |
| Void all of a revoked admin's enrolments | Circles that have arrived would stand, but not after a loss of all disks. Every unused file, and every reinstatement, would go with an honest admin who retires. |
| Drop the unknown notices, as a rotation does | A hub of 0.4.0 would offer them for ever. And an offboarding would go with them, which lets a leaver back. |
| **The root key lists the grants that it knows** | Chosen. The rest stay in the register, so digests agree, and count for nothing. What takes away stands. |

A sign-on server can have more notices than one list holds, so a closing comes in parts, and counts once all have come.

A circle whose enrolment is void still stands if a hub had it before the revocation, by [its time of arrival](dating-a-join.md). That replaces the founder's own date, which had let a backdated circle stay.

**A wrong guess:** that every revocation should close. The root key's home is off most of the time. With no hub in reach it would void months of honest reinstatements. So it closes only after it has heard a hub, and otherwise asks to be run again. An emptied hub is [no better than none](bugs/revocation-at-emptied-hubs-shuts-users-out.md).

**Cost.** An honest grant that only absent hubs had is void: that user is enrolled, or reinstated, again. A circle that is refused is also let in once its user has a later enrolment that is unused, since that is the remedy for an honest one.
