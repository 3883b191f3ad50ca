# A refilled device served the version before a synced rename

**Found by** the simulator: seed 900091017 on 52a241d.

**Symptom.** For three seconds an emptied device served a file as it was before a synced rename, which its peer showed.

**Cause.** The rename followed three saves whose every copy was lost. The doubt after a refill lasted only while some member had content to give, and none had. Their author waives them 3 s later, and the rename then shows.

**Fix.** A version also stays in doubt while it waits for a save that nobody holds, and that a member has yet to waive. After an erasure such versions pass from the erasure's set to that doubt. Keeping them in the erasure's set would never end: the device would not call itself whole, and the author waives nothing until it does.

**Not covered.** The lost save of a former member. Nothing tells whether another device will waive that.

**Cost.** If the author is away, those names stay `catching-up` until it is back or evicted, as they do when it has the content.

**Test.** `TestRefilledDeviceDoubtsASaveThatWaitsForAWaiver`. The seed passes on its commit with the fix.
