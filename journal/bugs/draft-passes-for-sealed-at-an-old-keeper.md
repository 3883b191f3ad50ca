# A draft was called deposited at a keeper of 0.3.1

**Symptom.** While an organisation's hubs are upgraded one by one, a laptop leaves a draft at a new keeper, and then calls an old one. It called that save deposited, and never sealed it.
Once the old keeper was upgraded too, other saves displaced the draft. With the laptop lost, the save was gone.

**Cause.** A label did not say that its parcel yields. Only the listed marks did, and a keeper of 0.3.1 lists none, so its entry overwrote what the device knew.

**Fix.** A draft's signed label says so too, by a greeting that is for no device. At the old keeper the device then seals the save at once, which costs no chunk.
A flag beside the stored label was tried first, and is lost with the index.

Keeping yielding parcels from old keepers was rejected. A hub cannot tell a draft from a part, so large files would not cross between regions until the last upgrade. Nor would it help a hub that goes back to 0.3.1.

**Left.** A device that has itself gone back to 0.3.1 takes its own draft for sealed. A stop seals every draft, so that needs a kill first.

**Test.** `TestADraftIsNotCalledDepositedAtAKeeperThatListsNoMarks`.
