# A plain file was taken for git's lock, and never saved

**Found by** the tester of the clients, in the fix that keeps git's locks on their machine.

**Symptom.** `refs/heads/main/Cargo.lock`, beside a directory `HEAD`, never reached another device, and a stop deleted it. `sync` exited 0.

**Cause.** Any directory with an entry called `HEAD` passed for a repository.

**Fix.** `HEAD` must be a file or a link, and have `objects` or `commondir` beside it, as git itself asks. A reflog's lock goes by the directory above `logs`.

**Left.** In a directory that has all of those, such a file is withheld whichever program makes it. git allows no ref that name.

**Test.** `TestLockFileOutsideARepositoryIsSaved`.
