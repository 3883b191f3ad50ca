# A refill fetched its chunks twice

**Found by** a model that counted a refilling hub's bytes. Three emptied hubs received 202 MB, and ended with 63.

**Cause.** A visit asked for each parcel's lacking chunks, though another parcel of the round had asked for them already. An inventory lists much the same chunks as the parcels that brought them, so with rescues on most came twice, and were written twice.
A circle whose member called was also pulled from both other keepers at once.

**Fix.** A round asks once for each chunk, and visits of one circle take turns. The same hubs then received 83 MB, and ended with 65.

**A mistake on the way.** At first an urgent visit waited for a bulk one. That held up a refilling hub's first listing for 1.5 s, and a device that stopped meanwhile added nothing to its inventory. No release had it.

**Test.** `TestChunksThatSeveralParcelsListAreFetchedOnce`, `TestAHubThatIsCalledWhileItRefillsFetchesEachByteOnce`, `TestASmallSaveIsRefilledAheadOfALargeOneThatIsUnderWay`.
