# An online device was not known to have heard of its offboarding

**Found by** `TestConsoleAfterAnOffboarding`, which failed 3 times in 12 on a busy machine. With real processes, 1 offboarding in 16 showed it.

**Cause.** An evicted device cannot confirm, so a contact after its eviction stands for that. An offboarding evicts devices one after another. Each answers the first record, and the hub waits for its disk before it acknowledges the answer. If a device's own eviction came during that wait, the hub ended the session without reading again. The last contact then dated from before the eviction, until the device tried again a minute later.

**Fix.** A session ends with the first message that is read after the removal, whether the hub was busy or idle. A removed device gets one message handled, as before.

**Wrong guess.** A change to offboarding of the same day. The loop is older.

**First try.** It also waited for a device whose own message brought its removal, and `TestALeaveIsDurableBeforeTheDeviceIsDropped` failed. Such a message now counts as that contact.

**Test.** `TestADeviceEvictedWhileItsHubWaitsForTheDiskIsKnownToHaveHeard`.
