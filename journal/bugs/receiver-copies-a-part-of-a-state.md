# A device that only receives a unit puts a part of it in the unit's place

**Found** by a model, on real processes, as the common end of several faults. No release has it. After a join or a rebuilt index, every device got a side of a unit that no device had had.

**Cause.** A state that fails its seal is refused, and the device then copies the one that it shows. Nothing asked whether that was whole. In the middle of a join, a replay or a checkpoint it need not be.
So any false alarm of [the gate](../unit-seals.md#the-gate) on one device split the unit on all.

**Fix.** A device refuses a state only for one that matches its own seal. If that has no sum, the device must have written some of it, and it must not be a deletion.
Otherwise the new state shows by its stamps, as in 0.3.0, and `verify` names it if it is unsound. With this alone, the join after [a restore](restore-leaves-units-directories-to-a-chore.md) changed nothing.

**Cost.** A bystander that shows a state with no sum no longer notices that the next comes from a home that was rolled back. It shows both sides' files, until a device that can tell makes the conflict.

**Test.** `TestAPartOfAStateIsNeverCopiedForTheSakeOfASeal`.

**Left.** In a true fork, a device whose state is torn still copies it, as a side that replaces nothing. Its author may be lost.
