# After another program's fsync, a kill took the file from its name

**Found by** a model testing the fixes made since 0.4.0.

**Symptom.** One process wrote a file and another fsynced it, as PostgreSQL's do. After a kill the bytes were beside the name. After a failed write and a close they were gone.

**Cause.** That fsync made the draft durable, but left it marked as unfinished, and such a file is dropped if a write fails.

**Fix.** From then on the draft takes the name, and a failed write is taken back as in an update. While the device runs, other devices still see the file only beside its name. A draft has one name, so a file that has both an fsync and a link, or a rename over another, is saved.

**Cost.** A download that somebody has fsynced keeps its name through a kill, as on a local disk.

**Tests.** `TestAnotherProgramsFsyncKeepsTheNameThroughAKill`, `TestAnotherProgramsFsyncKeepsTheNameThroughAFailedWrite`.
