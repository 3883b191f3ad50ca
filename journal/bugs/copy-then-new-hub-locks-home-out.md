# A home stayed locked if a copy was started and the hubs then changed

**Found by** the tester of the operator's tools.

**Symptom.** A copy of a home is started, and takes new keys. The admin moves to a new hub while the real home sleeps. That home never unlocked, also after `restore-shares`.

**Cause.** Keepers kept the pieces that a copy displaces, but only the newest generation's ticket. The root key remakes pieces from tickets, so only that generation moved.
The same held after a loss of disks: once the copy's share was restored, the keepers threw the real home's plea away.

**Fix.** A keeper keeps the ticket of each displaced generation, and that of any earlier one with which a member pleads. The root key remakes them all, under the checks that it makes for the latest.

**Rejected.** Sending them as ordinary deposits. A hub of 0.2.0 would overwrite its only piece, and keepers that differ on their first generation cannot mend a third.

**Test.** `TestAHomeAndItsCopyBothMoveToNewHubs` and `TestAHomeIsRestoredBesideItsCopyAfterALoss`.

**Cost.** A share's file grows by a ticket, about 1.4 kB, with each renewal up to 16. Moving or restoring a home takes a write for each generation. Hubs and admins of 0.2.0 still move only one.
