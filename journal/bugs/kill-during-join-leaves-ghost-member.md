# A killed `join` left a member that never ran

**Found by** the tester of the known issues. Under the hub policy, `join` was killed just after its admission, and run again. The circle then had two members of that name.

**Cause.** New keys may reach the disk only under a share that the keepers hold, and they take one only from a member. So the first try's keys died with it.

**Fix.** Before it signs its join, the newcomer saves its own signed `leave`. The next join in that home adds it to the log. Devices of 0.2.0 take it as any other.

**Rejected.** Saving the signing key alone: it would stay in free blocks, and let whoever has the disk and its secret speak as the device.

**Test.** `TestCrashesInJoinUnderThePolicyLeaveOneMember`.

**Cost.** The first try is listed as `left`. Someone who recovers the record from the disk's free blocks can have that device leave, which opens nothing.

**Left.** A home that never joins again leaves its member, to be evicted.
