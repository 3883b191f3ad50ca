# A plain deletion merged into a unit that was made apart

**Found by** a model, in a sweep of `TestAPlainChangeStaysOutOfAUnitThatWasMadeApart`. On 0.3.0, 2 of 300 of its schedules fail.

**Symptom.** One device marked a directory, and another deleted some of it. The second then showed the marker without those files.

**Cause.** The directory was compared with the basis before the note that lists that had been stored, and so with an empty one. Any file by a third author hid this, since it then passed for a difference.

**Fix.** The basis is read from the note as it arrives. It costs nothing.

**Test.** `TestWorkApartLeavesWholeSides`, "marked against a plain deletion".
