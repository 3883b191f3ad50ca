# A growing file stopped a whole put

**Symptom.** Found by the tester of commands. Half of 3,000 other files were neither saved nor named.

**Cause.** A local error cancelled all five streams.

**Fix.** It ends only its own request, and the stream starts another. The stream that has a repository's or a database's files
still stops everything.

**Test.** `TestFileThatCannotBeReadStopsNoOthers`.
