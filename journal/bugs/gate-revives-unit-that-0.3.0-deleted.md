# A unit that 0.3.0 had deleted came back after a kill

**Found** by a model that tested [the gate](../unit-seals.md#the-gate), with real devices working by turns beside one of 0.3.0. No release has it.

**Symptom.** The old device renamed a bundle with another inside, and deleted it. An upgraded device was then killed, and its start brought the bundle back in an earlier state.

**Cause.** A replay parks others' changes until its end, where they meet the gate. Some of the deletions lacked the unit's stamp, and took their files
out of the parked changes at once. Those then failed their seals, were refused, and made a fork.

**Fix.** After a mismatch, states are compared again as they were before such deletions. If they then show, the unit's sum is forgotten, as it would have been in the order of arrival.
A state that was made apart from such a deletion passes too, if it was parked along with the deleted file.

**Test.** `TestADeletionWithNoStampHoldsBackNoStateBeforeIt`.
