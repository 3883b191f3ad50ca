# Small files waited behind a video

**Found by** the tester of the manual's pages.

**Symptom.** A second device connected within 2 s of a save of 200 MB. After 51 MB it had none of 20 older files of four bytes.

**Cause.** Every save of the last 2 s counted as awaited when the first peer came, whatever its size, and so went ahead of the backlog.

**Fix.** A large one joins the backlog if older small files are in that.

**Not covered.** A large save that is made while a peer is connected still goes first, since its author is likely to be waiting.

**Cost.** A wait for such a save takes in the small files before it.

**Test.** `TestLargeSaveFromBeforeThePeerDoesNotOvertakeSmallFiles`.
