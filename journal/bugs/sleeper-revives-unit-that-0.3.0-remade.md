# With history off, a deleted unit came back after 0.3.0 had made it again

**Found by** a model, on real processes, by comparing random changes made in turns with the same on one disk. No release had it.

**Symptom.** A directory was marked and deleted. A device on 0.3.0 made it again with files, and deleted that. A device that had slept through it all then brought the first files back everywhere. It took `--history-days 0`.

**Cause.** A deleted unit's basis stays while a member sleeps ([why](new-unit-deleted-around-changed-repository.md)), and 0.3.0 uses the directory's id again, so its new files count as late. An upgraded device strikes the basis when it sees that they came after the deletion. It looked for that deletion in the directory's past versions, which history had dropped. So it ended the unit as after a conflict, and the sleeper, which found no copy of its own state, made one.

**Fix.** The unit's own last state tells of the deletion, where history has nothing of the directory. At first it did so everywhere. With history on, a waking device then made spare copies in 3 of 6 runs of one sequence, against none of 5 before.

**Cost.** With history off, a directory that 0.3.0 makes again and also marks more often gets a whole spare conflict copy.

**Test.** `TestAPlainRestoreOfADeletedUnitEndsItsBasis/without`.
