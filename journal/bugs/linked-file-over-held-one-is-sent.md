# A file with two names, moved over a held one, was sent

**Found by** the tester who checked a record of requests.

**Symptom.** While `tar` or `cp -a` copied a project, and before its rules came, a synced file with two names was moved over `p/.env`, or linked there. `.env` was synced from then on, with whatever was written to it.

**Cause.** Since [held files keep hard links whole](held-files-break-hard-links.md), such a file stayed synced and took the held one's place. Likewise a held file with two names that was moved over a synced one sent its other name too.

**Fix.** The hold remembers such a name, as a guest (`ignored/guests.go`). As soon as the rules cover it, it is copied to the private side and deleted from the shared one. If they cover it already, it is treated as any ignored name.

**Tests.** `TestLinkAtAHeldNameIsPartedByItsRules`.

**Not taken.** Treating every held name as an ignored one parts or refuses hard links among files that no rule will ever cover, and so fails `TestRandomOperationsAmongHeldFiles`.

**Cost.** Until the rules come, the name is one of a synced file, so it and what is written to it are sent. Guests are kept in memory: a kill in the moment after the rules have come leaves the name synced, and `status` names it.
While there is a guest, each `open` on the mount first has the guests judged.
