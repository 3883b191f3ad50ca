# A restart turned erased content back into damage

**Symptom.** A device lost its chunks while it had a save that was never synced. After any later restart, during the refill or long after it, that file read as damaged, hid its synced version, and kept `sync` from ending. The outside check met it in seeds 3021 and 3036, among others.

**Cause.** An erasure was recognised by there being no packs, which stopped being true with the first chunk fetched. The save's commit mark stayed on disk, and a mark without content means damage.

**What let it in.** The state lived in one run's memory. The simulator never erased content, and no test restarted twice.

**Fix and test.** Opening an erased store removes its `filled` file before anything is fetched, and without that file missing content is awaited. The file returns only after the segments are rewritten without the marks of what no member had. `TestRestartsDuringAndAfterARefillKeepTheSyncedVersion` and the mutant `erasure-forgotten` hold it.
