# A refused return left a member that does not exist

**Found by** the tester of the fixes to joining again. The fix of join-again-forgets-eviction caused it.

**Symptom.** Two devices had evicted each other. Each `join` failed, advised asking a member that did not exist, and left a new entry in the sponsor's circle.

**Cause.** The home's log was consulted only after both had signed.

**Fix.** The newcomer refuses before it signs if its home knows the sponsor to be evicted, and names the way on: export, and join with another home.

**Left.** An invite that is void for another reason, such as a new phrase, is still refused after the signing. A sponsor that came back under its evicted key is refused by a home that has not heard of that.

**Test.** `TestRefusedReturnLeavesNoMemberBehind`.
