# A third device's stashes and tags were not merged

**Found by** the tester of the fixes for git.

**Symptom.** Three devices made stashes and packed tags apart. Two met, and git ran there. The third's then stayed in conflict copies.

**Cause.** Only sides of one rank are [merged](stashes-and-tags-apart-vanish.md), and the first merge, like any save over a conflict, raised the rank.

**Fix.** A merge keeps the rank and the stand of the version that it replaces.

**Test.** `TestThirdDevicesStashesAndTagsAreMergedToo`.
