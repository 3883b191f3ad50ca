# Removed hubs hid an unlock

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. `admin locks --since` said `no` after an export.

**Cause.** Two returning keepers had accounts from before, which passed for unbroken.

**Fix.** Their accounts lapse, as for [the seal](returning-keeper-calls-allowance-sealed.md). So does that of a hub which is left alone, since the other of two could unlock without it.

**Test.** `TestHubsThatHaveGoneHideNoUnlock`.

**Left.** By reading, an unlock through one keeper and one former keeper, both removed since, is still missed.
