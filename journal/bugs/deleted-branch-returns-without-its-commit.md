# A deleted branch returned without its commit

**Symptom.** Found by the tester of the fixes for git. Apart, A ran `git fetch --prune; git gc --prune=now`, and B deleted a tag. Then `git log --all` and `git gc` died with "bad object refs/remotes/origin/topic".

**Cause.** Both had rewritten `packed-refs`. B's won, and brought the ref back, while A's deletion of its objects stood. In the same way a tag that was made and packed apart ended only in a conflict copy.

**Fix.** When a program opens a `packed-refs` that has a conflict copy, the mount merges the two ref by ref, against the version in history that both stem from. The copy then goes into history.
It stays if both sides have moved one ref. Devices that merge at once write the same bytes.

A copy is not merged once git has rewritten the file beside it, as on 0.2.0, since it may name commits that have been pruned since.

**Tests.** `TestRefsPackedAndDeletedApartAreMerged`, `TestMergePacked`.

**Not taken.** Merging in the view would give 0.2.0 another folder. Without the common version, a ref that one side lacks may be deleted or new.

**Left.** If each side made the file by itself, the two are joined. Nothing is merged on a device that no longer has the common version, nor by `get`.
