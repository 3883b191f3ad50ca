# A hub that was given up vouched for another that left with it

**Found by** a model reading the fixes after 0.4.0, which has no `--without` for a running hub. A test in Go then showed it.

**How it showed.** `hubs remove A B --without B` succeeded while only those two had a deposit, and the third keeper could not take it.

**Cause.** Hubs that [leave together](../removing-a-hub.md) are drained, so that neither counts the other's copy. One that is given up is not, and often cannot be: the admin does not reach it.

**Fix.** The change is refused while a hub that must lose nothing still hears one that is given up with it. Removed by itself, that one is no keeper by the time of the next removal.

**Cost.** Two commands for one.

**Test.** `TestAHubThatIsGivenUpVouchesForNoOther`.
