# A save on a home from a backup of a lone device replaces a synced file, though it is lost

**Found by** the tester of the core. **Open.**

**Symptom.** A home is put back from a backup made before the second device joined. It saves over a synced file, and loses its store while it sends that. The file then reads on neither device, `sync` says that every copy is lost, and the synced version is only in history.

**Cause.** While its log has no other member, a device marks each durable save firm (`noteCopies`). The other member takes the mark.

**Attempt.** A home that finds itself to be a copy marked nothing firm by itself for that run. The script passed. It failed again with one restart before the devices met, since the home then counts as the original. And a device that really is alone, and was only moved to a new disk, freed nothing at `history --purge`: 0 B where it had freed 9.6 MB. So it was undone.

**Why it is hard.** The home cannot tell the two cases apart until a member calls, which may be never. The other member cannot tell this mark from a true one whose second holder it has not heard from, and doubting those would serve old versions of synced files. A fix needs a second kind of mark, on the disk and on the wire.

**Script.** `test/known/testdata/lone-backup-save-replaces-synced.py`.

**Closed** by [the root record](../root-record.md). Go tests have replaced the script.
