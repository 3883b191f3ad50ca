# `patch`, and `get` onto the mount, sent ignored files

**Found by** the tester of clients.

**Symptom.** `patch .env` sent the new text as `.env.oXXXXXX`. `lockbox get project` onto the mount left the copy's `.env` synced, even if the rules were there first.

**Cause.** patch makes its temporary file before it opens the original. `get` wrote under a name that said nothing of the file, and was not known as a program that copies trees.

**Fix.** patch's temporary file [stands for](cut-rsync-sends-ignored-file.md) the file that it is named after, if that is ignored or covered. The name alone cannot tell, since `.env.options` looks the same.
`get` and `export` now write under a working copy's name, `.NAME.tmp-...`, and their files are held until their rules have come.

**Left.** A name of over 105 bytes still gets the old temporary name, which only the hold protects. patch's `.rej` file is a copy like any other.

**Test.** `TestPatchSendsNoIgnoredFile`, `TestGetOntoTheMountFollowsTheRules`.
