# A restored device was not dialled in time

**Found by** the tester of the known limits.

**Symptom.** A device came back from a backup that was older than the only member in reach. It served an old file, and denied a newer one, for 29 s.

**Cause.** It waits 3.5 s to be dialled, but a member that stayed away was tried only every 30 s.

**Fix.** Such a member is pinged every 2.5 s, however long it has been away. A longer wait at the start would have held up every device that is really offline.

**Not covered.** Where UDP does not pass, it is still dialled every 30 s.

**Cost.** One small packet for each address of an absent member, and one wake-up, every 2.5 s.

**Test.** `TestMemberThatReturnsKnowingNobodyIsFoundWhileItWaits`.
