# A damaged draft of an ignored file was copied at each start

**Found by** the tester of the mount.

**Symptom.** Each start added another `damaged` copy, until the draft was deleted.

**Cause.** An ignored copy's name has a random tag, so no start found the copy of the one before.

**Fix.** The tag comes from the draft's own name.

**Test.** `TestDamagedDraftOfAnIgnoredFileIsCopiedOnce`.
