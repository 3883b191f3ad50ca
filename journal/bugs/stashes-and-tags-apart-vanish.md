# Stashes and tags that were made apart vanished

**Symptom.** Found by the tester of clients. Apart, two devices each made two stashes. The loser's older one was then in no ref or log that git reads, and `git gc` would prune it. If each made a tag and
ran its first `git gc`, one tag was only in a conflict copy of `packed-refs`.

**Cause.** The list of stashes is the log of one ref, and the copies of the log and of the ref have different names. Tags are packed into one file.

**Fix.** The mount merges the log when a program opens it, as it does [packed refs](deleted-branch-returns-without-its-commit.md). The stash that the ref names stays the latest. Two files that stem from
no common version are merged from an empty one, provided that no header of either's past is missing.

**Tests.** `TestStashesAndTagsMadeApartAllStay`, `TestMergeStashes`.

**Not taken.** Naming the log's copy after the ref's would give 0.2.0 another folder, and git expires the log of any ref but `stash`.

**Left.** The copy of the ref stays, and can be deleted. The logs stay apart if the stash that the ref names was dropped on the other side.
