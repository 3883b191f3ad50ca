# Staged work passed for a `git status`, if an index could not be read

**Found by** a model reading the code.

**Symptom.** An index of over 64 MiB, or one that a cache has dropped, has no known meaning. Staging an edit keeps its size, so that passed for a look, and lost to work that was made apart, with no copy.

**Cause.** Three places fell back on the size: the stamping of a save, the folding of two equal sides, and `put`'s merge of a local copy.

**Fix.** Each wants the same bytes, or the same known meaning.

**Cost.** In such a repository, `git status` is a change. Run apart from another device's work, it leaves a conflict copy.

**Tests.** Two rows of `TestWorkApartLeavesWholeSides`. The simulators' looks were noise of the same size. They now write an index that can be read, by way of its lock.
