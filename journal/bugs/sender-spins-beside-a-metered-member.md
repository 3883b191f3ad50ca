# A device hung for good beside a metered member

**Found by** the simulator, in one of the first 8,000 schedules that had metered links.

**How it showed.** A device with two peers never returned from `Session.Next`, and held the replica's lock.

**Cause.** A peer that lacks too many earlier headers refuses a save. The scheduler takes the save back if another peer is fit, and chooses again.
A metered peer is fit, but stood behind every unfit one. So the peer that had refused was chosen again, without end.

**Fix.** One that has refused stands last. Invariant: a save is taken back from it only if another will be chosen.

**Test.** `TestAPeerThatHasRefusedIsNotChosenAgainOverAMeteredOne`. It was not tried on real processes.
