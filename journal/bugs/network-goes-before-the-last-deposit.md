# Under NetworkManager, a sleep cut the last deposit and the word of the lock

**Symptom.** A save of 2 to 3 MB, made just before a sleep, was unreadable at the next device in 5 of 7 tries. No hub heard of any of 8 locks. Nothing told the user.

**Cause.** NetworkManager gets the same warning from logind, and took the address away 0.15 to 1.1 s later.

**Fix.** The packages bring a `pre-down` script that waits for the devices, and what is still left is told on waking: see [the time before a sleep](../before-a-sleep.md).

**Tests.** `TestTheNetworkStaysWhileADeviceHoldsASleepUp`, `TestWhatASleepLeavesBehindIsToldOnWaking`, `TestKeysAreErasedBeforeTheHubsHaveAnswered`, and `test/guest/run`.
