# A hub that was just cut off was removed with a circle

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. `hubs remove` exited 0, and a user was then unknown.

**Cause.** The check trusted the count of open connections, which lags a cut by 15 s, and is true of two hubs that are cut off together.

**Fix.** A running hub leaves only if a hub that stays has just confirmed each of its circles as on disk. The cost is one `Handover` of its whole share at each try. [Changing hubs safely](../changing-hubs.md) has the options.

**Test.** `TestHubsThatAloneHaveACircleAreNotRemoved`.

**Left.** A hub that the admin cannot reach is still taken to be stopped.
