# A restored root home signed a removed hub back in

**Found by** a model testing 0.4.0.

**Symptom.** The hubs lost their disks, and the root key's home was restored from before a hub's removal. Its next command listed that hub again, with its old key.

**Cause.** The home adds back every hub that a change has added, unless a notice retires it. That notice was lost, and the later list alone counted for nothing.

**Fix.** A later list that no known change explains is kept in the register, and retires the hubs that earlier changes added and that it lacks.

**Cost.** A hub that a restored home has just added, with no hub in reach, goes too if such a list turns up. `hubs add` gives it a new key.

**Test.** `TestARestoredRootDoesNotAddBackAHubThatALaterListLacks`.
