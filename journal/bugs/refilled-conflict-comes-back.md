# A refill kept both sides of a conflict that another device had deleted

Found by the simulator, in seed 7720008244.

**Symptom.** One device moved a directory, a second deleted it, and a third deleted a conflicted file in it. The mover put both sides back, and they stayed once it had heard of the third's deletion.

**Cause.** Only a refilled file with one head was dropped again.

**Fix.** The sides go together, if each is an untouched refill of a version that was deleted since.

**Test.** `TestARefillDropsBothSidesOfAConflictThatAnotherHasDeleted`.
