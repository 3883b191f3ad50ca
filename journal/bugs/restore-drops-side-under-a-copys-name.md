# A restore dropped a side that it had put under a copy's name

**Found by** a model, with `TestUnitsWithADepot`, at seed 16141883.

**Symptom.** A bundle had a conflict, the side with the name was deleted, and the copy then had a conflict of its own. After a restore to the first conflict, a restore to the second succeeded with one of its two sides. The other was only in history.

**Cause.** The first restore made a copy of `one.app`, which showed under the copy's old name but did not own it. The second wrote the leading side into that copy, and put the other side beside it, with a real claim to the name. If a step ended there, the copy moved on to `… 2`. No directory had had that name, so it was deleted along with `one.app`.

**Fix.** `keepAlias` makes the copy's name real before another side is put beside it.

**Test.** `TestARestoreBringsBackBothSidesOfACopysOwnConflict`. Its first draft passed without the fix: it takes another unit to restore, which ends a step in between.
