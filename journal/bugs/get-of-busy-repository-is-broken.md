# `get` of a busy repository gave a branch without its commit

**Found by** the tester of the clients.

**Showed.** Another device was committing during a `get`, which exited 0. `git log` failed in the copy.

**Cause.** A tree is listed one directory at a time, by name, so `objects` was read before `refs`.

**Fix.** `WalkToCopy` reads a repository in the reverse of the order in which git writes it: the refs, then `packed-refs` and the index afresh, and the objects last. What `git gc` deletes meanwhile is read from history.

**Not taken.** A snapshot of the whole tree would hold the folder's lock, or memory, in step with its size.

**Test.** `TestCopyOfABusyRepositoryHasWhatItsRefsName`.

**Left.** The work tree and the index may be of other moments than the branch, which `git status` shows as changes.
