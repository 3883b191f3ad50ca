# `sync` failed for good, for a file that was in no listing

**Found by** a model testing 0.3.0, with a checker of histories.

**Symptom.** In 3 of 70 runs `sync` kept saying "every copy of a file is lost", mostly naming none, while every file could be read.

**Cause.** A renamed file was deleted in a unit that a program held, so the view kept its edit and its move. The edit was released first. The move then seemed to keep the file alone, and joined `Tree.Files`, which nothing took it out of. Once history let it go, it had neither copies nor a name. This was found by reading and shown in a test. That it caused those three runs is inferred: the one name that they gave was of a moved file in a unit.

**Fix.** Only a shown version counts as a file. `folder.Check` requires that, and loading an index drops the others.

**Test.** `TestAMoveThatAUnitHasKeptCountsAsNoFile`.
