# A refill from a member that had only a header served the old version

**Found by** the tester of the fixes to copies and catching up.

**Symptom.** A device lost its store, and refilled from a member that had only the header of a save which the device had synced. It served the version before, said safe, and `sync` succeeded.

**Cause.** The watermark had only headers, so it was reached. The save waited, and the doubt about it ended since no member was known to have its content: the holder's report had gone with the store.

**Fix.** The watermark also notes which of its headers were firm. One of those that waits after a refill is treated as the device's own lost saves are: its name is in doubt until it shows, or every member has answered.
Simply marking it firm again would have listed it as absent, and the old version could then have stood in for it.

**Cost.** The watermark is also written when only a mark has changed, at most once a second.

**Test.** `TestMemberThatHasOnlyTheHeaderOfASyncedSaveDoesNotEndTheDoubt`.
