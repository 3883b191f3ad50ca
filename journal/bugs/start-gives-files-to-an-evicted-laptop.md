# A starting device gave files to an evicted laptop while a member was in reach

**Symptom.** Found by a model testing the core of 0.3.0. In a circle with no hub, the member that knew of an eviction was frozen for 2 s as another started. The evicted laptop got that one's new file.

**Cause.** The wait for members ended after 0.5 s, even for one whose kernel had accepted the connection. A handshake and an exchange of logs take longer than that over any slow link.

**Fix.** No file data leaves while a member that is known to be there has yet to give its log, for up to 5 s. One that has given no sign gets 2 s. [The decision](../waiting-for-members.md).

**Test.** `TestAThiefGetsNothingWhileASlowMemberIsOnItsWay`, `TestAMemberThatIsThereIsAwaitedForLonger`.

**It still leaked in 3 of 216 runs.** The file left not during the freeze, but as the member woke. By reading, a first session with it ended before its log had come. No dial was then outstanding, which counted as having asked everyone.
The end of the dials now ends the wait only if each member that has answered has also given its log. After that, 0 of 480 runs leaked. `TestAMemberThatIsThereIsAwaitedForLonger` has the case.
The cost is the full 5 s where a member's address accepts a connection and no session follows.
