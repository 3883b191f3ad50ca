# A returning keeper called a laptop with an allowance sealed

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. `sealed_by_eviction` was `yes`, and the laptop opened with no network.

**Cause.** A hub that had lost its place and got it back counted as a witness for the time between.

**Fix.** A hub's account counts only for a time in which it was a keeper throughout. Otherwise it lapses, and the answer is `unknown` until the device next runs. Admins also no longer count a hub that has word only of an earlier break. [Changing hubs safely](../changing-hubs.md) has the options.

**Test.** `TestAHubThatHasGoneTakesNoAllowanceWithIt`.
