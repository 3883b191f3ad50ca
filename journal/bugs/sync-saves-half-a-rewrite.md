# `sync` and a stop gave half a rewrite its file's name

Found by a model testing the mount, and by one that checked a record of clients' requests. After `lockbox sync` the other devices had the half-written file, and the whole one only in history.
In the record, a device stopped between a program's `open(O_TRUNC)` and its first write. Every device then had an empty file under the name, and the whole version as a conflict copy, inside a unit.

**Cause.** `sync` saved every open file. A stop did so too, on the ground that the rewrite might be complete.

**Fix.** Only the program's own close or `fsync` gives a rewrite the name. A stop leaves it in its draft. `sync` saves it beside the file as `unfinished`, keeps that up to date, and deletes it when the rewrite is saved.
A file that a shell has emptied for a program which has yet to write counts too. It did not, since the shell had closed one descriptor. A log that another program has emptied and closed does not.

**Not taken.** Having `sync` wait or fail would do so for ever beside `server > log`.

**Cost.** The other devices have such a log under the `unfinished` name, and so has this one after a stop. The kernel tells late of a last close, so `sync` and a stop wait up to a second for one.

**A file that is deleted and made again** was at first still saved under its name, since the deletion has gone out by then and no whole version is spared. But the other devices then took half a file for the whole.
It is now a rewrite like any other, and they lack the name until its program closes it. The tests of random operations sync such a file themselves, as they do an emptied one.

**Left.** A file that a later ignore rule covers is saved under its name, since its half would stay here.

**Tests.** `TestASyncDuringARewriteSavesItBesideTheWholeVersion`, `TestASyncGivesNoNameToHalfAFileThatIsBeingMadeAgain`, `TestDeletingAHalfRewrittenFileDeletesWhatASyncHasSavedOfIt`, `TestAStopDuringARewriteKeepsTheWholeVersion`.
