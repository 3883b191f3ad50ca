# `ls` on a locked device said to restart it

**Found by** the tester of upgrades. 0.1.1 said that the device was locked.

**Cause.** `ls` had begun to ask for `list/.`, and the locked device's router redirects such a path before any handler sees it.

**Fix.** A request that is not exactly one of the three routes of a locked device is answered `locked`, before the router.

**Test.** `TestALockedDeviceSaysSoOfTheTopOfItsFolder`.
