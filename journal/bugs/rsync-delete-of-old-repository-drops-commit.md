# `rsync --delete` of an old repository dropped a commit

Found by a model testing the fixes to stale saves. Release 0.3.0 has it too.

**Symptom.** `rsync -a --delete` from an older copy of a repository deleted the objects of another device's unread commit. The copy of its branch stayed and led to nothing, so `git fsck` failed.

**Cause.** An unread file that is deleted comes back when its name is used again, and an object's never is.

**Fix.** Once one program has both deleted and replaced unread files that a unit's own program owns, the whole unit is copied beside itself, with what the program has deleted (`mount/overlays.go`).
Its files then need no conflict copies in the unit, and those made so far go. The invariant: no ref is kept without its objects.

| Not taken | Why |
|---|---|
| Copy at the first deletion | A mirror that deletes the whole project starts with the same calls, and its `rmdir` would then fail. |
| Copy at the first replacement | `--delete-after` would delete the copy. Without `--delete`, a copy of the branch is enough. |
| Put the objects back in place | rsync's `rmdir` of their directories would fail. |

**Cost.** One header for each file of the unit. The content is shared. A mirror of a newer state that has been packed gets such a copy too.

**Left.** The copy also has what rsync had written by then, so its commit may be on a branch named as a conflict copy. `conflicts` does not list it, and a second `rsync --delete` deletes it, as it does any conflict copy.
With `-u` rsync replaces nothing, and the commit was lost again. So a unit that has outlived rsync's deletions is copied when that ends (`TestAMirrorThatOnlyDeletesSparesACommit`).
Any other program that only deletes has made a deletion. So has a run that a restart of the device cuts between its deletions and its saves.

**Tests.** `TestMirroringAnOldRepositoryOverANewerOneSparesACommit`, `TestMirroringAnOldRepositorySparesACommitWithNoHistory`, `TestMirroringDeletesARepositoryThatItsSourceLacks`.
