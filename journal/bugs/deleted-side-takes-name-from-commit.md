# A deleted repository took the name from a commit

**Found by** a model testing 0.3.0. Its area was real work with programs.

**Symptom.** `.git` held only an index, and the manual's steps then deleted the one whole copy.

**Cause.** A look from before the commit showed on the device that had deleted the project. That husk was copied as the later side.

**Fix.** A side that has deleted the unit is ended, and never copied. A deleted directory that only looks keep is emptied, and not revived. The manual's steps now stop at a failure, and delete nothing.

**Test.** `TestWorkApartLeavesWholeSides`, "deleted against a look and a commit".
