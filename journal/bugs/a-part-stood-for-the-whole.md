# A part of a file stood for the whole

Found by a model testing 0.4.0.

**Symptom.** While a large file was arriving, a move to the trash or into a unit cut it short on every device, and `stat` gave the part's size. A file that was renamed while it was written was given in part. A killed download took its name. A read of a small log waited for another file, and `status` said "Safe" of a file that could not be read.

**Cause.** A new file that stayed open was saved under its name, and readers were shown a later header than plans and verdicts went by.

**Fix.** [The later state is deleted](../unfinished-files.md). Only a writer's close or `fsync` gives a new file its name, and until then it is beside that.

**Cost.** See that page.

**Tests.** `TestAFileThatStaysOpenIsBesideItsNameElsewhere`, `TestNoOtherProgramPublishesAFileThatIsBeingWritten`, `TestAFileThatIsCutShortTakesThePlaceOfItsHalf`, `TestTheEndOfOneWriterOfSeveralPublishesNothing`.
