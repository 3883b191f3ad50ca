# `recover --discard` applied changes that it said it dropped

**Found by** a model testing [the copies that `recover` makes](recover-leaves-whole-saves-out-of-reach.md).

**Symptom.** A program saved an archive, which never reached the depot. It then saved a note twice, and emptied an inbox. `recover` rightly left the inbox alone. After `--discard` the inbox was empty, and the archive was still the old one. A deletion of the note, or a save by renaming, did the same.

**Cause.** `--discard` waives the changes that wait, and what follows a waived version waits for that version's needs instead. But a header does not repeat the needs of a version that it replaces. So the chain from the inbox ended at the second note.

**Fix.** A waived version also hands on the needs of the waiting versions that it replaces or is based on. A waiver thus frees its followers from that version alone.

Seed 7380006660 of the simulator showed the same behind a cut. A cut has bases in place of needs, and those were not handed on. Now they are.

**Cost.** None in formats. A device that has not been upgraded still lets such a change take effect.

**Tests.** `TestADiscardLetsNoHeldUpChangeTakeEffect`, `TestWaiverOfACutFreesNothingFromItsBase`.
