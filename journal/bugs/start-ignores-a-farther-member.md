# A starting device that had met a near member ignored a far one

**Found by** the tester of connections.

**Symptom.** Two laptops started together, and answered from old data while the member with the news, 300 ms away, was in its handshake.

**Cause.** Dials had half a second in all, whether or not they had been answered.

**Fix.** A dial has 0.9 s to be answered at all. A member whose address answers then has 3 s and eight round trips. Waiting for the handshake to end was rejected: the kernel of a paused member accepts connections, and each round of dials would have renewed the wait.

**Not covered.** A member whose first answer takes longer than 0.9 s, once another has been met. Nor is a far one that the hub says is offline: it still has only 80 ms to answer. Taking that short cut out made every first save with a member off 24 round trips slower, and failed `TestFirstSaveAfterAStart`.

**Cost.** With a member switched off and no hub, the first answer comes after 0.9 s, where it came after 0.5 s. With one paused it takes 3 s.

**Test.** `TestStartWaitsForAMemberThatIsOnItsWay`, `TestHowLongMembersAreAwaited`.
