# What `svn copy URL DIR` made was never synced

**Found by** a model testing the mount and the folder's rules in 0.3.0.

**Symptom.** The directory was ignored in a folder with no rules, along with all later edits.

**Cause.** svn builds it in `.svn/tmp`, which is scratch. Only a file changed sides when it left a scratch name.

**Fix.** A directory that leaves a scratch name is sent, as one that leaves a rule's cover is. For those that 0.3.0 has kept back, run `unignore`.

**Cost.** None.

**Test.** `TestDirectoryBuiltInScratchIsSynced`.
