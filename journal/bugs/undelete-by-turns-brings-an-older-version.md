# Undelete by turns brings an older version

**Open.** Found by a model testing 0.3.0 and its fixes. If a file was deleted just after its last save, and that device is off, `restore` elsewhere may bring back the version before without saying so.

**Harm.** wrong answer. `restore` exits 0 with the version before the last. The last stays in history, with its content on the author.

**Cause (read).** rules/folder/earlier.go sorts held versions first, and `Held` (replica/archive.go) trusts an absent author's stale report. A save that was deleted before it was deposited is in no label. It should count as held while its author is a member out of reach; restore then says "bring laptop online", as it does after a clean stop.

**How often.** 3 of 3; 0.3.0 1 of 1; controls pass 2 of 2. Each file is a race, so the script tries twelve.

**Test.** [Its script](../../test/known/testdata/undelete-by-turns-brings-an-older-version.py) is expected to fail.
