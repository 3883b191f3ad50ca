# An edit was deposited as its difference from a move, whose bytes were nowhere

**Found by** the simulator: seed 7390003533, before this fix. A model traced it.

**Symptom.** A large file was renamed and then edited. The other member had lost its content meanwhile. The edit was called deposited, and could not be read without its author.

**Cause.** A parcel leaves out the chunks of a base that the members have or can collect. The file's last edit was rightly passed over, and then its move was taken. But a move's parcel has no bytes, and a metered member reports a move without them.

**Fix.** Only an edit is a base.

**Cost.** An edit of a file that only a move keeps is deposited whole.

**Not covered.** Parcels that an earlier release has left.

**Test.** `TestAMoveIsNoBaseForADeposit`.
