# Room that was never taken kept a save out

Found by the simulator, in seeds 8510010848 of `tight-late` and 8510010876 of `tight-spare`.

**Symptom.** After a device had joined, a save that fitted was not deposited, and a small one waited behind it. In the other seed a spare delayed a file by a round.

**Cause.** What waits in the depot is deposited again for a newcomer. Such a parcel was weighed at its full size, and what did not fit beside it was left out until the depot should offer more room.
The depot had all its chunks, so its room never changed.

In the second seed the depot said that it had a chunk, in a copy for the spare, and then dropped that copy for a save on the other lane. It refused the part, which was put off for 250 ms. Parts of a larger file took all the room meanwhile.

**Fix.** What was left out is weighed again whenever a parcel with whole files has entered the shared room. The first refusal for a missing chunk puts nothing off.

**Not chosen.** Weighing as nothing what the listing names. It may be there only as a difference, or at a lower worth.

**Tests.** `TestWhatIsDepositedAgainForANewcomerKeepsNoSaveOut`, `TestAPartThatTheDepotHasLackedAChunkOfStaysAheadOfALargerFile`, and `TestAPartThatHasLostAChunkToAnotherSaveKeepsItsPlace`, which replays the second seed.
