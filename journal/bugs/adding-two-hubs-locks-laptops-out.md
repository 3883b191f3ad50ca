# Adding two hubs locked laptops out

**Symptom.** Found by a model testing the operator's tools of 0.3.0. Three circles in ten could not unlock until one of two added hubs was started.

**Cause.** A listed hub is a keeper at once, and two absent keepers might have accepted an eviction.

**Fix.** This is a stopgap. Under the hub policy no hub is added while an earlier added one has never been met. Nor is a running hub replaced while another is away, since it erases its pieces. [Changing hubs safely](../changing-hubs.md) has the options.

**Test.** `TestANewHubWaitsForTheLastToStart` and `TestNoHubErasesItsPiecesForANewKeyWhileAnotherIsAway`.

**Left.** Two hubs in one command, or one while an old hub is down, are still allowed, with a warning.
