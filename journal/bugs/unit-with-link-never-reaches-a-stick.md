# One symbolic link kept a repository off a stick

**Found** by a model testing the fixes for 0.3.0, which had no such fault.

**Symptom.** A repository had a hook that was a link. `get` onto exFAT left a new copy with no `.git`, and never updated an earlier one. Windows' build did the same under Wine.

**Cause.** [Since a unit is staged](failed-get-breaks-repository.md), any failure in it counted as a tear, even one that no later try could mend.

**Fix.** If the disk or the system takes no links, the unit takes its place without them, and the command names each and fails. Any other failure to make a link, as on a full disk, still leaves the old unit.

**Cost.** A bundle that needs its links does not work on such a disk. A `put` of the unchanged copy keeps the link, but one after a commit there leaves the folder's unit, with the link, as a conflict copy. 0.3.0 did that too. Windows' two codes of refusal are untested: Wine gives a third, "not supported".

**Test.** `TestAUnitGoesWithoutItsLinksOnlyToADiskThatHasNone`.
