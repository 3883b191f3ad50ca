# A test of a leaver's deposit raced the hub

**Symptom.** `TestSyncFailsWhileALeaversDepositIsNotHere` failed once in a whole run: the desktop never reported the laptop's work as left.

**Cause.** The test's. It needs the hub to know that the laptop has left before the desktop calls, and did not wait for that. The desktop reached the hub 49 ms before the server did,
and rightly collected the parcel of a device that both took for a member. Now that a hello is answered with the parcels, 35 ms were enough.

**Fix.** The test waits until the server is on the hub. What it asserts is unchanged.
