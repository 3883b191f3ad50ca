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

A second attempt held only the files of a process that was under a second old, since nobody has typed anything in that time. The script's case then passed. These are medians of three runs, at a load of about 60:

| Program | Before | With the wait |
|---|---|---|
| Saves two new files and ends | 4 ms | 30 ms |
| Has run for 1.5 s, and saves two | 1 ms | 1 ms |
| Has just started, saves one, and goes on running | 3 ms | 0.72 s |
| The same with two, as a server does with its log and its pid | 1 ms | 10.0 s |

It was not kept. The last two are ordinary saves, and a script that worked for 1.5 s before it wrote `.env` still sent that. So it would have closed the test and not the leak.
Taking the file back from the peers when the rule comes would do the same: they have had the bytes.

[The design](../young-files.md#what-no-design-can-close) says why no rule tells the two apart.

**Test.** [Its script](../../test/known/testdata/unpacking-into-used-directory-sends-ignored.py) is expected to fail.
