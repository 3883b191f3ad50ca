# Ending a large unit never ended

**Found by** a model testing 0.3.0, in units. `kill-during-put-of-unit-makes-endless-storm` has the same cause.

**Symptom.** The same repository was `put` on two devices apart, or a `put` of one was killed. The devices then wrote and sent without end, until their disks were full. It took a unit of over 128 versions.

**Cause.** A large unit is ended by several notes. The first hides it, and the last deletes its top. `place` did nothing for a hidden directory, so nobody noticed that the top had gone.
The unit stayed hidden, and the chore of a hidden unit is to end what is in it: by then only the notes of the last end.

**Fix.** `place` notices, so the unit stops being hidden. And no end is written for an ended unit if it would replace only other ends. So each end removes something that no end has made, and their number is bounded.
Being hidden is not stored, so a home that was storming stops at its first start. It costs nothing.

**Test.** `TestTheChoresOfALargeUnitWithNoFamilyComeToAnEnd`.
