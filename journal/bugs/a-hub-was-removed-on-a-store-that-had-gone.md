# A hub was removed on a copy in a store that had gone

**Found by** a model testing [the rules for a removal](../removing-a-hub.md). 0.4.0 has it too.

**Symptom.** The bucket of the hub that was to stay lost its objects, or began to refuse every request. `admin hubs remove` of the other hub exited 0, and a lost laptop's deposit never arrived.

**Cause.** A keeper answered from its book. An idle hub lists its store only hourly, and knew of no failure.

**Fix.** Before it asks about last copies, the admin has each hub that stays list its packs. One that cannot stops the removal. One that finds packs gone counts their parcels as missing, so the leaving hub sends them again.

**Cost.** One listing of each staying hub's store, each time that a removal asks. A hub of 0.4.0 is not asked.

**Test.** `TestACopyInAStoreThatHasLapsedLetsNoHubGo`.

**Left.** A listing does not find damaged bytes in a pack that is there. The weekly read does.
