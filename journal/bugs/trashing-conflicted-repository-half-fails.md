# Deleting a project left its repository's conflict copy

Found by a model testing the command line. Moving such a project to the trash failed with "directory not empty", and left an empty `.git (conflict …)` on every device. `lockbox rm -r` left the same, and succeeded.

**Cause.** A large deletion goes in steps. Deleting a unit gives each of its copies a new version, to keep its name. If the copy went in a later step, that step deleted only the version that the walk had seen.

**Fix.** The walk takes conflict copies first.

**Wrong guess.** The error came from the ignored files' side, so we looked there first. A first test passed, since its repository fitted in one step.

**Test.** `TestAProjectGoesWithItsRepositorysConflictCopy`.
