# A backup copied over a refilled home left it counting files that it lacked

**Found by** the tester of the core, after a lead from the record of clients' requests.

**Symptom.** A device lost its store and refilled it. A backup from before was then copied over the home. It said that it had every file, and `sync --wait all` passed, but some could not be read with the other member off.

**Cause.** The refill numbered its packs from 1 again, so the backup's replaced them. The table of chunks knows a pack by number and size only.

**Fix.** A store that proves to be old, emptied or erased skips between 10,000 and 110,000 numbers, by the clock. The backup's packs then lie beside the new ones.

**Not chosen.** Reading a pack again if it is shorter than listed, which misses a longer one. Nor skipping for segments: they are replayed in order, and a second loss could number them lower than the first.

**Left.** A device that has lost the file `synced` too does not know to skip. A read, the scrub or `verify` finds such a pack, as it does any damage.

**Cost.** None.

**Test.** `TestRefillUsesNoNumberOfALostPack`.
