# A rolled-back device merged a unit with what it had forgotten

**Found** by a model, while it fixed [restored homes](../units-under-faults.md#a-restored-home).

**How it showed.** A device was rolled back to a snapshot, and changed a unit in three runs before it met a peer. The unit then had those changes and the forgotten one.

**Cause.** A line keeps two tags for each writer, and an older run stands for any. So the new line included the forgotten run, and nothing compared the files.

**Fix.** [The seal gates what shows](../unit-seals.md#the-gate). Each device finds that the other's change does not add up, and both sides are kept.

**Left.** A sum does not cover modes or attributes, so a forgotten change to those alone still merges. If the rolled-back side is copied for another conflict before the two meet, the lines alone decide between the directories.

**Test.** `TestAHomeThatIsRolledBackUnnoticedForksFromWhatItHasForgotten`, in `test/foldersim`.
