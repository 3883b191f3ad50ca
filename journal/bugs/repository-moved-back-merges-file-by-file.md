# A repository that was moved into a unit and back merged file by file

**Found by** a model testing 0.3.0. Its area was real work with programs.

**Symptom.** Against a commit and `git gc` made apart, one `.git` was left, whose old loose branch hid the commit.

**Cause.** Such a move copies. `foundedBy` knew only directories that existed, so the copy had no stamp, and merged with the other side.

**Fix.** A change that makes a directory and leaves it a unit stamps all its versions, as parts of the first state. The unit is hidden until it is whole, and is complete before the change deletes its source. It costs one note. The moved side counts as the later one, and so has the name.

**Test.** `TestWorkApartLeavesWholeSides`, "moved into a unit and back".
