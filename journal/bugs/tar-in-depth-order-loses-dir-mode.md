# A directory after its files lost its mode

**Symptom.** Found by the tester of commands. From `find -depth | tar`, 0700 became 0755.

**Cause.** The plan had made it as a parent, and could not look that up.

**Fix.** `MergeDir` gives the attributes to that draft.

**Test.** `TestTarStreamMayHaveAGlobalHeaderAndADirectoryLast`.
