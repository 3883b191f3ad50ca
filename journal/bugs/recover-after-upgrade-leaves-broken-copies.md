# `recover` left broken conflict copies of repositories from 0.2.1

**Symptom.** A laptop made repositories under 0.2.1, was upgraded, deposited them and was lost. `recover` brought them whole, and also listed conflict copies that were empty or half made.

**Cause.** Its script did not show this again, in five runs of 0.3.1 and four of the fixed program. One order of arrival gives the same symptom: the upgrade's copy comes whole while the old directory has only its first versions.
With their author lost, `copyMissed` takes those for work that the copy never had.

**Fix.** What that copies is [named as incomplete](../incomplete-units.md), and no longer passes for a side. It may still be spare. To wait until nothing more can come would need all members in reach at once, and would hide true work meanwhile.

**Test.** `TestARepositoryThatComesWithItsUpgradeGetsNoBrokenSide`.
