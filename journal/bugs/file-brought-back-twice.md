# A deleted file came back when a second device rejoined

**Symptom.** In the outside check (seeds 22 and 26), files that had been deleted or moved, with the change
synced, were back at their old paths on every member. So were conflict copies that had been resolved.

**Cause.** Two removed devices held one version that the circle lacked: an evicted sponsor and the held device
that it had admitted. The first to rejoin saved the file anew, on a new line. Nothing tied that to the old
version, so once it was deleted, the second to rejoin took its own copy for news.

**What let it in.** Every test of returning had one device return.

**Fix.** The new version cannot say that it replaces the old one, which would also replace the circle's file
before it on that line. Deriving the new line from the old version's id would have two devices write one line,
which the folder treats as hostile. So the new version replaces a place, derived from that id, on a line that
nobody writes. Replacements are kept for good, so no format changed.

**Test.** `TestFileComesBackOnlyOnce`.
