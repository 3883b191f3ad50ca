# An honest standby was taken for a thief's while its holders were away

Found by a model reading the code after 0.4.0.

**Symptom.** With two keepers down, and a third that had lost its piece, `evict --since` named a standby from before the loss among those to evict.

**Cause.** A standby of which no keeper in reach had a piece counted as one that was never lodged. Silence was taken for proof.

**Fix.** It counts so only if so many keepers say that they have nothing that the rest could not serve a rescue. Otherwise its join is judged as any other is, by its date and by when a hub first held it.

**Left.** A rescue still suspects a second standby whose share it could not put together.

**Test.** `TestAnEarlierStandbyIsNoSuspectWhileItsHoldersAreAway`, for an admin. An owner's eviction uses the same rule.
