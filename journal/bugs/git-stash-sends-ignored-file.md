# `git stash --all` sends an ignored file (not fixed)

**Found by** the tester of known limits.

**Symptom.** After `git stash --all`, another device finds the secret of `.env` among the repository's objects.

**Cause.** git reads the file, and writes it compressed as an object under `.git`, which is synced.

**Why there is no fix.** The mount sees the same calls as for `git add -f .env`, after which the user wants the object synced. Suppose that it could tell them apart. The stash's tree names the object, and
`refs/stash` names the tree. Without the object the other devices have a repository that fails `git fsck` and `git gc`, which is
[a bug too](rules-reach-into-git-directory.md). And the next `git gc` here packs it into one file with all the others, which must be sent. Refusing git the read would break `git add -f`.
So one of "never sent" and "a repository arrives whole" has to give. `git stash -u` leaves ignored files alone.

## Why no fix leaves git whole

The stash is a commit whose tree names a blob with the ignored bytes. The mount can do one of four things with that blob.

| Choice | Outcome |
|---|---|
| Send it | The leak. |
| Keep it here, and send the rest | The other devices have a ref and a log that lead to a missing object, so `fsck`, `gc` and a fetch of the stash fail there. Keeping those back too lasts until the next `gc`, which writes one pack and one `packed-refs` for everything. |
| Keep the whole repository here | The blob outlasts `stash pop` by two weeks, or for ever without a `gc`. No commit would sync meanwhile. |
| Refuse it | `git stash --all` fails in any tree with an ignored file. The calls are those of `git add` of a tracked file that a rule covers, which would fail too. Going by git's arguments spares that, and still breaks the stash. |

A repository is whole on the other device only with every object that its refs reach, and git has been told to make this one such an object. So the leak stays, and the manual advises `--include-untracked`.

## A second reader

Another model accepts that no fix both keeps the bytes here and leaves the stash working and the repository whole. It does not accept that the leak cannot be prevented.
The last row is a fix of the leak: a `git stash --all` that fails before it removes anything loses nothing. It is passed over because it breaks a working command, and would go by a program's arguments, which libgit2 and other clients do not show.
So this is a choice between two promises, and stays a known issue.
