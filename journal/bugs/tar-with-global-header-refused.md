# A tar stream with a global header was refused

**Symptom.** Found by the tester of commands. The output of `git archive` gave "invalid tar header".

**Cause.** The header's padding was not skipped.

**Fix.** It is.

**Test.** `TestTarStreamMayHaveAGlobalHeaderAndADirectoryLast`.
