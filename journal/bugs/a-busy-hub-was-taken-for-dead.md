# A busy hub was taken for dead

**Found by** the lab, with three hubs on one core and four times the saves that they could take.

**Symptom.** Devices left a keeper 341 times because it "does not answer", and sent their saves again to another that was as busy.

**Cause.** A depot answers a heartbeat when it reads it, and it reads nothing from a device while one of its frames waits for a turn. On TCP, 8 s of that is silence.

**Fix.** The hub sends a heartbeat of its own at each second of such a wait. [Overload](../overload.md) has the changes that make the wait shorter.

**Test.** `TestAMemberThatWaitsForItsTurnDoesNotTakeTheHubForDead`.
