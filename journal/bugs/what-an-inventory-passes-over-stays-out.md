# What an inventory had passed over stayed out

**Found by** a model testing rescues. 0.4.0 has it too.

**Symptom.** A bundle was too large to keep because of one video. That was deleted, and the rest, of 50 kB, was still not kept. `status` had no problem, and a rescue lost it.

**Cause.** A unit was judged again only when it had a new file, and a file only by the next week's inventory.

**Fix.** A unit is also judged again when it loses a file or comes to be whole. Files that others have crowded out are kept once those have gone. [The rules](../inventories.md#what-was-passed-over).

**Cost.** The index's row of inventories has two more fields, so each device reads its own labels once after the upgrade.

**Test.** `TestWhatWasPassedOverIsKeptOnceItFits` and `TestWhatWasCrowdedOutDoesNotCreepIn` in `internal/replica`.
