# A side was rebuilt under a name that its unit had lost

**Found by** schedule 16110365 of `TestUnitsWithADepot`.

**Symptom.** A bundle was built under a temporary name, renamed, and then deleted on one device and edited on another. A third got all that at once, and made the edited side's copy under the temporary name.

**Cause.** A deleted directory keeps the name under which it last showed, and the rename never showed there.

**Fix.** A rebuilt side takes the name of the version that was deleted. A device that lacks that leaves the side to its author, unless that is lost.

**Test.** `TestNoSideIsRebuiltUnderANameThatItHasLost`.
