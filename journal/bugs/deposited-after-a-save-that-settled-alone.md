# A change was called deposited though it followed a save that nobody else had

**Found by** the simulator's [rehearsal](../deposits-rehearsed.md), in 4 of its first 6,000 schedules.

**How it showed.** A program saves A and then B. Another member gets both headers, and B's bytes. The author deletes A, and at once calls B deposited. If the author is lost then, B waits for A for ever.
It was the same if A had been saved while the circle had one member, or if the author had lost A and waived it.

**Cause.** `firm.WouldWait` takes all that has settled here to be marked everywhere. But a save also settles by dying, or by being a lone device's, and neither gives another device its bytes.

**Fix.** A receipt also asks which settled versions have a header elsewhere, and no bytes, mark or successor there. What follows one of those is not deposited. Invariant: without its author, some member comes to show a deposited change.
A first try refused every change while such a deletion was untold. It missed the lone device.

**Cost.** While there is such a version, each look at a receipt reads up to 2,048 rows. A change whose past is longer than 1,024 versions then waits until the depot has that version, whether or not it follows it.

**Test.** `TestADeletionThatIsOnlyHereMakesNoChangeDeposited` and `TestAWaiverThatIsOnlyHereMakesNoChangeDeposited`. The lone device's case was seen to pass only in the simulator.

**A successor that waits.** Seed 7330016431 on 57915749 had a deleted directory that travelled as a bare header. Its deletion was elsewhere too, but followed a save whose bytes were not.
A successor now counts only if it would take effect: `TestADeletionThatWouldWaitMakesNoChangeDeposited`. The first fix also [stalled large deletions](large-deletion-is-never-deposited.md).
