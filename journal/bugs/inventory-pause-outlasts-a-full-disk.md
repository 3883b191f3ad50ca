# An inventory's pause outlasted a full disk

Found by the simulator, in seed 771057 of `stocked`.

**Symptom.** After a full disk had room again, `status` went on saying that a rescue would lack the device's latest work. A sleep or stop then did not wait for the inventory, so a rescue could lack the saves made just before it.

**Cause.** A device that reads its own inventory back pauses if its disk has no room. Only the depot's taking a parcel ended a pause. When the second try found that the inventory lacked nothing, no parcel went.

**Fix.** A pause also ends when a complete inventory is found to lack no name.

**Test.** `TestAnInventoryGoesOnOnceAFullDiskHasRoom`.
