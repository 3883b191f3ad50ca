# A device that was killed as it mounted never ended

**Symptom.** Found by the tester who checked a record of requests. Killed within milliseconds of mounting, the process stayed in state D and
kept the home's lock.

**Cause.** Just after mounting, the device opened a file on its own mount and looked at its root. A thread that dies in such a call waits
for an answer from its own process.

**Fix.** A helper process makes those two calls.

**Test.** `TestKillWhileMountingEndsTheDevice`.

**Cost.** One short process at each mount.
