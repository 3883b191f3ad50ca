# A started image of a whole disk confirms a lock for the real device

**Open, and cannot be told.** It is what the fix of [started-copy-confirms-lock](started-copy-confirms-lock.md) left.

**Symptom.** An image is taken of a running laptop's disk, started elsewhere and stopped. `admin locks` then says `no`, though the laptop is unlocked and out of reach.

**Why.** The image has every byte and every birth time that the disk would have after a power cut. The keepers see a spell that never ends, and a second that does, just as after a flat battery. So neither side can tell the two.

**Rejected.** Keepers could answer `unknown` after any spell that did not end. One crash would then spoil the answer until the device joins again, and most laptops have had one.
A mark of the machine would not do either. The system's id is in the image, the boot's changes at a power cut too, and only root may read the board's. A virtual machine's clone may have all three.

**Since closed,** by [asking for proof](../hubs-ask-for-proof.md), which says what is left.
