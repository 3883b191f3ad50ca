# `adopt` left a replaced save at the old hub, and did not say so

**Found by** the tester of [the fix for edits](adopt-leaves-edits-at-the-old-hub.md).

**How it showed.** A laptop deposited a file and then saved over it, as a thief may. A small cache adopted another hub with no warning. The first save was then only on the laptop, and at a hub that hands nothing out.

**Cause.** Only current versions counted as uncollected.

**Fix.** `adopt` also waits for the replaced ones that no member has collected, and warns if this device will not fetch them. Invariant: it is silent only if a second member has had each deposited version.

**Test.** `TestADepotWithTheOnlySpareOfAReplacedSaveIsNotDrained`.
