# Without UDP, a restored device serves old files until it is dialled

**Found by** reading [an earlier fix](restored-device-not-dialled-in-time.md), which left it.

**Symptom.** A device comes back from a backup that is older than the only member in reach, where UDP does not pass. It serves an old file for up to 30 s.

**Cause.** It does not know that member, so it can only wait to be dialled, which it does for 3.5 s. The member's pings do not arrive, and it dials every 30 s.

**First attempt.** A home that finds itself to be a copy, and meets nobody, waited 33 s. The script passed. But the first read on any restored or moved home that really is offline then took 33.0 s, where it takes 3.5 s,
and `TestLoneDeviceWaitsToBeDialledOnlyIfItIsACopy` failed. A restart within the wait, or a disk that is rolled back whole, would still not be covered. So it was undone.

**Not tried.** Dialling absent members every 3 s for good. That was [about 50,000 vain dials a second](../mass-return.md) in a fleet.

**Fix.** [That wait, after all](../waking.md#a-restored-home). Those two cases remain.

**Test.** `TestLoneDeviceWaitsToBeDialledOnlyIfItIsACopy`.
