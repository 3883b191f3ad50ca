# A backup copied over a refilled store counted chunks that it had overwritten

**Found by** the tester who checked a record of requests, once.

**Symptom.** A device's chunks were lost and refilled, and later a backup was copied over its home. After `sync --wait all` it said `local`, with 3 copies, of files that read as damaged.

**Cause.** A store that is lost numbers its packs from the start again. The backup's packs replaced some of those. A small backup has no table of chunks, so the newer table stayed, and that knows a pack only by its number.

**Fix.** If the file `synced` shows that the home is a copy, the start checks that each pack is as long as the table says, and has the last chunk that is listed in it. If one does not, the table is
made again from the packs, and every version's content is looked for again.

**Not taken.** A fingerprint of each pack in the table changes a format, and costs every start a read for each pack. Comparing first chunks fails, since a refill fetches the same ones first.

**Cost.** The first start of a copied home scans the table, and reads one chunk of each pack.

**Left.** A file system that does not say when a file was made shows no copy. There the first read, scrub or `verify` finds the damage, as before.

**Test.** `TestBackupCopiedOverARefilledStoreVouchesForNothingThatItOverwrote`.
