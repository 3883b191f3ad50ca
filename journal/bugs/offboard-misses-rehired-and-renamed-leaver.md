# `offboard` and `reinstate` missed the former name of someone who had once left

**Symptom.** Found by a model testing the fix for [renamed people](reinstate-leaves-renamed-user-locked.md). Ann was offboarded, enrolled again, and later renamed. Under her new name, `offboard` exited 0 while her laptop stayed a member, and `reinstate` left it locked.

**Cause.** A name that had ever been offboarded was left out of her other names.

**Fix.** It is left out only while nobody has been enrolled under it since. Neither command evicts under another name, so one too many is the safe error.

**Test.** `TestSomeoneWhoOnceLeftIsStillFollowedWhenRenamed`.
