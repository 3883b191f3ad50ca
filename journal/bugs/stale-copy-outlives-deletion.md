# A copy of an old state outlived its unit's deletion

**Found by** a model on real processes: keeping a `.git` conflict copy, while another device deleted the project, left a copy of the deleted side in the middle of a commit, in 6 of 30 runs.
Two devices alone did not repeat it, in 240 scenes and 24 tries on mounts. With a third that had slept since the middle of that commit, about one scene in ten failed.

**Cause.** The sleeper gets both deletions at once, and skips what they replace. Two sides in one gap count as lacking files, so it showed neither, and copied its old state. Ordinarily a later side's copy then ends that, but a deletion has no copy.
If the skipped directory was itself a copy, the sleeper never learned that its state had gone on. The others ended its copy, and it made another, without end.

**Fix.** A deletion cannot lack files. So it shows despite a gap or another side, if it has come from the state that shows and all of that has been replaced (`acceptDeletion`).

**Left.** Two devices that run `rm -r` on one unit at the same moment, while connected, can each keep a half-deleted side. Each really had that state.

**Test.** `TestKeepingACopyAgainstADeletionLeavesOnlyThat`.
