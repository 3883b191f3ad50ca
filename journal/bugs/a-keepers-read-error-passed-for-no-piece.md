# A keeper's read error passed for "no piece"

**Found by** a model testing 0.4.0, with `keeper-out-of-descriptors-makes-a-refill-skip-shares`.

**Symptom.** An emptied hub said 200 with none of its pieces. Once the next hub was emptied, rescues failed.

**Cause.** `shares.compare` dropped the error and answered "none here", so the hub that was refilling gave the share up. Two keepers that had just disconnected counted the same way.

**Fix.** A keeper that cannot read refuses the batch, and the asker tries again by halves, so one bad file costs one share. A new disk is not called filled while too few keepers are connected to say.

**Cost.** While a keeper cannot read a piece, an emptied hub's `/healthz` stays at 503.

**Test.** `TestAKeeperThatCannotReadItsPieceIsNotTakenToHaveNone`.
