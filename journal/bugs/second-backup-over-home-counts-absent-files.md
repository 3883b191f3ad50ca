# A second backup over a restored home counted files that were absent

**Found by** the tester of the fixes to homes and stores. 0.2.0 has it too, and 5e56a1fe and e4edde58 missed it.

**Symptom.** The older of two backups was put back and used, and the newer was copied over it. The device said that it was safe, with two copies of three files that it could not read.

**Cause.** A whole restored home reaches its own watermark, so it gave out the newer backup's pack numbers again. A backup of 0.2.0 has no `synced`, and leaves the home's own, so the table of chunks was not checked either.

**Fix.** A home skips pack numbers if its `synced` is a copy, or if it has been used and has none. An empty file keeps the new number, since that run may write no pack, and the next finds a `synced` of its own.

**Not chosen.** Checking the table at every start, which costs a scan of it and a read for each pack.

**Left.** If the older backup was used under 0.2.0 before the upgrade, the numbers have already been given out twice. A read, the scrub or `verify` finds such a pack, as it does any damage.

**Cost.** One empty file and one fsync of a directory, at the first start after a restore or an upgrade.

**Test.** `TestHomeThatWasPutBackUsesNoNumberOfALaterBackupsPack`.
