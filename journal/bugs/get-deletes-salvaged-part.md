# `put` skipped what was saved of a damaged unit, and the next `get` deleted it

**Found by** a model, as a lead. Another showed it with a damaged store.

**Seen.** `export` of a damaged home kept the readable files of a bundle in `.lockbox-…`. `put` of the export into a new circle left that out and exited 0. Once the folder had a bundle of that name, `get` deleted the part with no word.

**Cause.** The part had the name of a temporary file, and each attempt began by removing the last one's, so that they would not pile up.

**Fix.** A part goes only when a later copy, whole or not, has all of its files. Otherwise it stays, with a warning. `put` saves the rest, names the part and fails.

**Not chosen.** An ordinary name. Where the unit is itself the target, the part lies inside it, and a second `get` would refuse the directory.

**Cost.** If the unit changes between a failed `get` and the next, the part stays until someone deletes it. `put` also names what a killed `get` has left of a unit with a very long name.

**Test.** `TestPartOfAUnitStaysUntilALaterCopyHasAllOfIt`.
