# A large deletion was never called deposited

**Found by** a model that tested [an earlier fix](deposited-after-a-save-that-settled-alone.md) on real processes. That fix caused it, and no release has it.

**How it showed.** A laptop had saved and deleted 2,500 files before its second device first ran. A later `rm -r --wait deposited` and `sync --wait deposited` then timed out.

**Cause.** The bytes of a deleted file are never deposited. The fix looked for the successors of only 1,024 such versions, and waited for the rest.

**Fix.** With more than that, it starts from the versions that are only here, and waits for just what those replace. There are none once the depot has everything.

**Cost.** Up to 1,024 more rows for a look at a receipt, while so many are deleted.

**Test.** `TestALargeDeletionOfUnsentFilesIsDeposited`.
