# A synced file that was moved out of a copy was deleted elsewhere

**Found by** the tester of the fixes for copies and ignore rules. It came with 369008a1, and 0.2.0 does not have it.

**Symptom.** During a copy, a synced file with two names is moved over a held one, and from there to `notes.log`, which an old rule matches. The other devices delete it, though the copy brings no rules.

**Cause.** Such a [guest](linked-file-over-held-one-is-sent.md) was a guest under any new name, even one that was covered already.

**Fix.** 369008a1 is undone, which reopens [a leak](renamed-guest-stays-synced.md).

**Test.** `TestLinkThatLeavesACopyStaysSynced`.
