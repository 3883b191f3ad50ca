# A newcomer copied a settled conflict of nested units

**Found by** a model testing on real processes, with a device that joined again.

**Symptom.** One device made a bundle of a project, while another worked in the units inside it. All agreed on two sides. A third device then joined again, and every device got more copies, some with only `.git/index`.

**Causes.** The first guess was the copy from the old index, and the second a chore that ran too early. But a device that joins for the first time did the same, with nothing left to wait for.

1. The newcomer meets the founding and the plain changes in any order, and can be left showing a mixture that nobody had. No copy has that state, so the unit's ends were a fork, and it copied the mixture.
2. A look at a nested repository was never late, even after a commit that was. So one side's index entered the other side. That needs no newcomer: it showed in 195 of 200 scenes, mostly as the wrong index under the right name.

**Fix.** A device accepts the ends if the founding has met work made apart, each end has its copy here, and all that shows has been replaced and is others' work. That is the outcome on those who settled it.
A look is late too if it was made in a state that the nested unit has not reached.
Asking only whether it follows a parked change was tried first. That missed a second look, and 1 of 6 runs on real processes still failed. With the test of the state, 8 of 8 passed.

To accept such ends in any unit was not tried. A whole state must still be able to outlast a partial copy of it.

**Cost.** The chore walks a unit while its ends are parked. The mixture shows until that chore. Copies that were made before stay, for the user to delete.

**Test.** `TestANewcomerAddsNothingToASettledConflictOfNestedUnits`. The first cause failed 11 of 100 scenes, and none of 400 after the fix.
