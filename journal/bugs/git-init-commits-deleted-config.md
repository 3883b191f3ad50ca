# `git init` committed the deleted repository's settings

Found by a model testing the mount. Release 0.3.0 did not do it. After `rm -rf .git; git init; git add .`, the new history had `.git - config (conflict …)`, with the token in a remote's address.

**Cause.** The old `config` was another device's, and was deleted unread. Users edit that file, so git does not own it, and it came back by itself, beside the unit. That is in the working tree.

**Fix.** Version control's own program owes nothing for what was deleted from one of its repositories. For any other program, every file of a deleted repository brings back the whole, which git does not take for untracked files.

**Left.** If only that file was deleted, or history is off, another program's save still puts it beside the repository.

**Test.** `TestADeletedRepositorysSettingsStayOutOfTheWorkingTree`.
