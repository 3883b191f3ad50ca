# After a rescue a lost save held back too much, or too little

**Found by** a model testing 0.4.0, with two scripts.

**Symptom.** Kept files left the folder at a restart, if `tar` had unpacked them after a repository that was not kept. And a lone machine had neither the source of `gzip` nor its output.

**Cause.** A lost save was either waived, which let deletions through, or not, which held back all that its program did next.

**Fix.** [Rule 7](../rescue-and-checkpoints.md#the-rules): the deleted files are saved again, and the save is then waived.

**Cost.** A program's later overwrite now shows without the lost save. One walk over the taken headers, when a loss is found.

**Test.** `TestALostSaveHoldsBackOnlyItsUnitAndTheDeletionsAfterIt` in `internal/replica`.
