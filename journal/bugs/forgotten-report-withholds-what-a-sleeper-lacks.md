# A device never deposited what its later saves built on

**Found by** the outside check, in seeds 9419, 9505 and 9525.

**Symptom.** `recover` on a member that had slept could not admit a deposited save until the others were on.

**Cause.** After a kill, a device may forget the members' copies. It then deposited nothing that had been synced, even for a member whose headers it still knew to lack it. This gives the same symptom in a test. The homes of those seeds are gone, so that it was their cause is inferred.

**Fix.** Forgetting withholds only contents, and only those whose headers the member has reported.

**Test.** `TestWhatAMemberLacksIsDepositedThoughItsCopiesAreForgotten`.
