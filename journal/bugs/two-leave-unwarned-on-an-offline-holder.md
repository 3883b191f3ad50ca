# Holders left on the word of a member that was out of reach

**Found by** the tester of the fixes to copies and catching up.

**Symptom.** Two online holders left at once, the last was offline, and the cache that stayed could not read the file. Neither was warned. Two holders that could not reach each other could both leave too, and then no member had it.

**Cause.** The warning was worked out before the fence, and the fence took an offline member's last report for sure.

**Fix.** A member out of reach counts only for what every member has: then whoever stays has the file. Anything else must be on a member that has answered since the fence went up.
If none in reach has it, the device says `leaving` in its hello. A cache then stops counting its copies, and fetches them, as it would have had to after the leave. If nobody takes them, `leave` fails and names them.

A plain refusal was the first idea. But retiring a laptop while the desktop is off and a cache is on is ordinary, and the cache can take over. Repeating the warning after the fence would not have helped the holders that are apart.

**Not covered.** A cache of 0.2.0 ignores the field, so `leave` fails after 30 s. A device of 0.2.0 that leaves asks nobody.

**Cost.** The transfer to the cache. With nobody in reach, a device cannot leave while some member is not known to have its files.

**Test.** `TestHoldersThatAreApartLeaveOnlyOnceAMemberInReachHasTheFile`, `TestLeaveNeedsNobodyInReachIfEveryMemberHasTheFiles`, `TestLeaveHandsToACacheWhatOnlyOfflineMembersHold`.
