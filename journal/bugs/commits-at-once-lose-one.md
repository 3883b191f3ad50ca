# Commits made at once seemed to lose one

**Found by** the tester of the fixes for git.

**Symptom.** Two connected devices committed to one branch at once. For 9 of 528 commits that git had confirmed, no branch had the message. One run left a conflict copy of `main.lock`.

**Cause.** There were two. The missing commits were there, [under the other device's message](commit-takes-another-devices-message.md). Told apart by author, none of 1,615 was lost before the fix, and none of 1,640 after.
And the lock of a ref was saved just before its rename, so the other device's git could still meet it, or rename it in place of its own.

**Fix.** The lock's bytes are saved straight to the ref, as those of the index's lock are.

**Test.** `TestLockOfARefIsNotSavedOnItsWayToTheRef`.

**Wrong guess.** That keeping the locks of refs local had caused it. With that undone, the script still failed 9 times of 9.

**Left.** The lock of a ref that has several names, or that a program has open for writing, is still saved first.
