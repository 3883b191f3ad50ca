# A copy that was edited to equal its unit came back as it was

**Found by** `TestUndoBringsBackASideThatWasMadeSpare`, in 16 of 360 scenes.

**Symptom.** A unit's conflict copy was edited until it had the unit's files, and was dropped as spare. It then showed again in an earlier state. In the other failures, an undo gave the name to a side that it had listed as a copy.

**Cause.** The drop replaced the last edit before that had reached a third device, which left a gap there. Whatever follows a gap that closes badly is a fork, so that device copied the state that it showed.
In the others, the two sides had the same time, and the new directory's id broke the tie.

**Fix.** A drop needs none of the files on the way, so a gap does not bar it. It must still go on from the state that shows. A side that returns loses a tie, as the list says.

**Test.** `TestACopyThatIsEditedToEqualItsUnitGoes`. The first test now passes 1,800 scenes.
