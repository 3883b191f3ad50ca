# `leave` never ended beside a database on a slow link

**Found by** a model testing on real processes.

**Symptom.** A program committed 300 kB a second on a link of 100. `leave` neither ended nor refused a commit.

**Cause.** It stopped writers only [after one sync had passed](leave-never-ends-beside-a-steady-writer.md). But the wait for a replaced version passes to its successor, so that sync never did.

**Fix.** It also stops them as soon as a version that it waits for is replaced unsynced. No timer is involved.

**Cost.** Saves then fail for the rest of the upload, which may be long. A leave that fails takes them again.

**Test.** `TestLeaveStopsAWriterThatOutrunsTheLink`.
