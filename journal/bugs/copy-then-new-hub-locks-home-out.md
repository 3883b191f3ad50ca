# A home stays locked if a copy is started and the hubs then change

**Open. Found by** the tester of the operator's tools.

**Symptom.** A copy of a home is started, and takes new keys. The admin moves to a new hub while the real home sleeps. That home never unlocks, also after `restore-shares`. An eviction and a release open it.

**Cause.** Keepers keep the pieces that a copy displaces, but only the newest generation's ticket. The root key remakes pieces from tickets, so only that generation moves.

**Not tried.** Keeping a ticket for each generation changes the hubs' files and three of their messages.
