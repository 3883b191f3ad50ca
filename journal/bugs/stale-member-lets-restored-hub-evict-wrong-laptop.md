# A member as stale as the hub ended the doubt about a name

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. After a restore of the only hub, a tablet that had been off connected. `evict ann laptop` then took the earlier laptop, and the lost one stayed.

**Cause.** Any member's visit was taken to bring the whole log.

**Fix.** A name settles nothing until every other member has connected since the loss. The target is excepted, since a lost laptop never connects, and its own silence leaves a warning. One function, `heardSince`, now answers this for the refusal, the warning and the doubt about a device that is out already.

**Test.** `TestAMemberAsFarBehindAsTheHubsSettlesNoName`. `TestANameIsNotTakenFromALogThatMayHaveLostItsEnd` asserted that one visit ends the doubt, and now asserts the three stages.

**Cost.** After hubs lose or change their disks, a circle with a device in a drawer needs ids until that connects or is evicted. An eviction in a circle with a member off asks the hubs one more question.
