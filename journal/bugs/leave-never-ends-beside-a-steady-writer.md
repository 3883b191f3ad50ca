# `leave` never returned beside a program that kept saving

**Found by** a model testing 0.3.0, with 200 ms between two devices.

**Symptom.** With 20 saves a second, `leave` neither succeeded nor failed.

**Cause.** It waited for an instant with nothing unsynced, and each of its syncs succeeded, so it never timed out.

**Fix.** Once one sync has passed and it still cannot leave, it flushes the mount, refuses all changes, and syncs again. A leave that fails takes them again.

**Cost.** Saves fail during that last sync.

**Test.** `TestLeaveEndsBesideASteadyWriter`.
