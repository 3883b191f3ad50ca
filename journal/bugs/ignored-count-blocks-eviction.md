# A changing count of files blocked an eviction

**Found by** the tester of the operator's tools. While a build ran on the lost laptop, every confirmation ended in "there is a new warning". It came with the fix of [admin-not-told-of-only-copy](admin-not-told-of-only-copy.md).

**Cause.** Warnings were compared as sentences, counts and all.

**Fix.** They are compared without the counts, of ignored and of unsynced files. A first such file still stops the eviction. Commands, lists and the console share that.

**Test.** `TestACountThatChangesIsNoNewWarning`.

**Cost.** An admin who confirmed one only copy may seal more.
