# Damage that `verify` had found was forgotten in a kill

**Found by** the tester of disks.

**Symptom.** After a kill the device counted as a copy again, and the only good holder could leave.

**Cause.** The dropped chunk and the damaged version were in two tables, each saved up to 15 s later.

**Fix.** Before it tells anyone, the device removes the manifest of the table of chunks. The next run then reads the packs, and finds the flaw itself. Both tables are saved a quarter of a second later, which ends that. A peer's word that it has lost a second copy also has the index saved at once.

Just saving sooner was the first idea. But either order of the two saves leaves a moment in which a kill forgets, and a full disk refuses both. Removing a file needs no room.

**Cost.** A kill in that quarter of a second makes the next start read every pack.

**Test.** `TestFoundDamageOutlivesAKill`, `TestPeersLostCopyStaysLostOverAKill`.
