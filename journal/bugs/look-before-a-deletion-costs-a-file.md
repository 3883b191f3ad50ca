# A repository came back without HEAD, if `git status` had run before its deletion

**Found by** a model testing 0.4.0.

**Symptom.** `git status; rm -rf project; lockbox restore project` exited 0, and git said "not a git repository" on every device. So it was if another device moved the project meanwhile, and it was refilled.

**Cause.** A device restates its look along with the unit's next change, in the name of that change's program. So `rm` seemed to have saved the index, and its first deletion passed for tidying after a save.
The tester read it as a save with no operation. It has `rm`'s.

**Fix.** Neither a look nor its restatement is a save in a sweep. If history has lost the version that an index replaced, that index does not end a sweep either.

A check of the seal would not have caught it: the state without HEAD is one that `rm` had left, and has a seal of its own.

**Test.** `TestALookBeforeADeletionCostsARepositoryNoFile`.
