# A lost save left a side that no device had

**Symptom.** A device changed a unit, and lost the content before it had synced. Its side then showed with the deletions and without the saves, as an ordinary conflict copy that `verify` passed. If the loss was found only after the side had been copied, it kept the unit's name on that device.

**Cause.** Every copy got a fresh seal and the unit's name. And nobody gave up a copy that awaited a lost part while its author was a member.

**Fix.** [Such a side is named as incomplete](../incomplete-units.md), or dropped if it has nothing of its own.

**Tests.** `TestASideThatHasLostAFileIsNamedAsIncomplete` and `TestAnIncompleteSideWithNothingOfItsOwnGoes`.
