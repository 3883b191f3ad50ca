# On a cache, `recover` succeeded for ever

**Found by** the simulator: seed 7310006230 at 959ed9aa, and 7340020490, 7340043740, 7340062483, 7340067326 and 7340094159 at 78eafea4. A model traced them.

**Symptom.** `recover` exited 0, and `status` soon listed the same work as left. `recover --discard` did not end that either, if the parcel carried a member's saves.

**Cause.** The cache took a replaced version, and dropped it as spare history a moment later. The parcel had not gone yet, so its bytes were only there again.

**Fix.** A cache keeps the history that it has taken for as long as a removed device's parcel lists it. What does not fit is refused as before, and `recover` says so.
Not counting such history as left was the other way. The cache would then have released a parcel of which nobody had the bytes.

**Not covered.** A cache that restarts may drop it before the depot has answered. It is then left again, and can be taken again.

**Cost.** A cache can be over its size by that history until every member is done with the parcel.

**Test.** `TestWhatACacheHasRecoveredIsNotLeftAgain`.
