# A device that started beside a hung hub served old files

**Found by** the tester of the fixes to copies and starts.

**Symptom.** An enrolled device started with its hubs dead or paused, and with newer members connected. From 3.5 s to 5 s it served old files, and denied synced ones.

**Cause.** With no hub, sessions carry no file data for 5 s, in case an eviction has been missed. They have no flow and nothing to say, and the start gave up on such a session after 2 s of silence.

**Fix.** A member's session that either end has yet to clear may be silent for 15 s. The bound keeps a member that never gets ready from stopping a start.

**What failed.** That alone left the script failing with `BOTH=2`, where the member starts 2 s later. The start had ended by then, and only a report makes a device start again, which a held session does not bring. So in its first 15 s, a device that has caught up with nobody now makes reads wait for whoever connects.

**Cost.** With no hub in reach and a member connected, the first answer comes 5 s after the two meet. It came 3.5 s after the start.

**Not covered.** A session that is cleared, but whose logs take over 2 s to cross, is still given up on. That is read from the code, and was not tried.

**Test.** `TestStartWaitsOutAHoldAtEitherEnd`, `TestReadsWaitOutTheHoldOfAMemberThatCallsLate`, and for the bound `TestMemberThatIsHeldForGoodDoesNotStopAStart`.
