# A change was called deposited on a bare header

**Found by** the simulator: seed 7390006924. A model traced it.

**Symptom.** A change of mode was called deposited. After a power cut on another member, and without its author, it would have waited everywhere.

**Cause.** That member had deleted the file. It struck the change as it arrived, and with history off kept only the header. It deposited that before the strike was durable. A label does not say that a header is bare, so the author counted it.

**Fix.** A parcel with another device's bare header waits for the commit of what replaced it. To say in the label which headers are bare would have needed every author to be upgraded.

**Cost.** That parcel, and those behind it on its lane, wait for one commit.

**Test.** `TestABareHeaderIsNotDepositedAheadOfTheCommitOfItsSuccessor`. The fix shifts the seed, so its pass shows nothing.
