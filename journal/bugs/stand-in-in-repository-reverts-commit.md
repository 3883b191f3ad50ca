# An earlier version stood in, and git committed it

**Symptom.** Found by the tester of clients. A device went offline with all of a commit but one large file, and showed the earlier version of that. `git commit -a` there reverted it for everybody.

**Cause.** Only files with a companion, such as a database, were kept from having an earlier version stand in.

**Fix.** So is any file in a git repository.

**Test.** `TestNoEarlierVersionStandsInInARepository`.

**Cost.** Such a file cannot be read until a member that has it is in reach, and git fails on it.
