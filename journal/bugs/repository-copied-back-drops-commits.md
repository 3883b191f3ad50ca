# A repository that was deleted and copied back dropped another device's commits

Found by a model reading the rule for stale saves. After `rm -rf repo; cp -a backup repo`, commits that another device had made were only in history.

**Cause.** No debt was kept for the files that a unit's program owns, since one of them is of no use in another state.

**Fix.** Debts are kept for them. If another program saves other bytes under such a name, all that the same command deleted of the unit comes back, in a directory beside the new one. It shares its content with history.
git's own `clone` or `init` there brings nothing back, and nor does an index that differs.

At first that was all, so after `rm -r .git/objects; rm -r .git` the copy had no objects. Now the device's other commands count too, if they have only deleted in the unit, and since it was last changed.
A command that has also written there is left out, or the copy would get back the `MERGE_HEAD` that a commit removed.

**Not taken.** Bringing back the refs and objects one by one would put them into whatever repository has the path now. Deciding when the directory is made would copy it for an identical backup too.

**Cost.** `rm -r` of a repository writes the same records as that of any tree.

**Left.** `lockbox conflicts` does not list the copy. Nothing comes back with history off, or if the old one is moved aside and deleted last.

**Test.** `TestARepositoryThatIsDeletedAndCopiedBackSparesACommit`.
