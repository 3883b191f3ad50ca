# A starting device on a slow link denied a synced file

**Found by** the tester of connections.

**Symptom.** At 2 Mbit/s, with a member connected and sending, it served an old version and said that a new file did not exist.

**Cause.** A peer counted as silent 2 s after its last whole frame, and one frame can take longer. A silent peer also counted as agreeing to a look-up.

**Fix.** A member that owes its report, or the answer to a pull, is waited for as long as the connection lives. The link counts every packet, and ends a dead connection by itself. Silence is no longer agreement.

Waiting for as long as the peer has headers that are lacking would have been wrong: a damaged peer can never supply them, and is asked again for ever.

**Cost.** A member that freezes in the middle of that exchange holds up reads for about 20 s, where it was 2 s.

**Test.** `TestStartWaitsForAMemberWhoseAnswerIsSlow`.
