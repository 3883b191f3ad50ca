# A directory could not be restored beside a copy of its name

**Symptom.** Found by the tester of commands. `restore x` said that there was nothing to bring back.

**Cause.** It asked whether the first revision was a directory, and that was the current conflict copy.

**Fix.** It asks of the first that is not current.

**Test.** `TestDirectoryIsRestoredBesideACopyOfItsName`.
