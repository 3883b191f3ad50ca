# A script's file is sent ahead of its rules

**Open.** Found by models testing 0.3.0. A script writes `.env` into a directory that has other files, and two seconds later the rules that cover it. The other devices get `.env`.

**Cause.** Until the rules come, no rule covers the file anywhere, and its program is like any that saves two new files and goes on running.

**Tried.** Every new file waited as it does in an empty directory, which is a change of one word in `Announce`. The script then passed.
But ordinary saves waited too. These are medians from a running program's write on one mount to the name on another, over loopback:

| Save | Runs | Before | With the wait |
|---|---|---|---|
| One new file | 9 | 4 ms | 0.72 s |
| Two new files | 3 | 6 ms | 10.0 s |

That program's later edits keep their order, and so wait as well. All that time the files have one copy. Ordinary saves must not wait for a hold, so the change was not kept.

A shorter wait for the first file, or one that an `fsync` ends, was not built. Either would still hold every save of two files for ten seconds, or else be fitted to the script's two.
[The design](../young-files.md#what-no-design-can-close) says why no rule tells the two apart.

**Test.** [Its script](../../test/known/testdata/unpacking-into-used-directory-sends-ignored.py) is expected to fail.
