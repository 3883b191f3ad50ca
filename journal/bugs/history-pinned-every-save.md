# One old version kept every later save in memory

**Symptom.** After 20,000 saves of one file, history held 35 versions and the heap had grown by 7.8 MB.

**Cause.** Each version points to its successor, so that a wait on it can follow. Thinning dropped versions from the
catalog, but the oldest one that it kept still led to them all, for 30 days or until a restart.

**What let it in.** The tests of thinning counted versions and bytes on disk.

**Fix and test.** After thinning, pointers skip what was dropped, and the growth is 0.3 MB.
`TestAutosaveLeavesLittleBehind` counts what can be reached.
