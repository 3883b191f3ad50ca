# A read failed as its holder woke

**Found by** a model testing 0.4.0. With the only hub frozen, a read that had waited out its holder's nap failed with `bring "d0" online`, 2 s after that had woken. Its files flowed 3 s later.

**Cause.** A read gave a lost member 2 s to be back. A device that wakes, and has no hub to ask, sends no file data for 5 s, though it has connected.

**Fix.** A read also waits while a member has a session that either end has yet to clear, for 15 s from its start at most. A start already did.

**Cost.** A read of something that nobody in reach has fails up to 5 s later, if a member has just woken and the hubs are down.

**Test.** `TestAReadWaitsForAHolderThatIsStillAskingForTheLog`, in `replica`.
