# A rescued machine's inventory said too soon that it needed no others

**Symptom.** Seed 9200008992 of `mishap-three`: a machine was lost a second after its rescue. Seven weeks later a second rescue listed a file that nothing kept any more.

**Cause.** The machine's inventory holds the old ones for as long as it says that it is fetching. It said otherwise once nothing was due and its queue was empty, though files had come since that queue was made.

**Fix.** It is fetching until it has also looked at every file that has come from an inventory.

**Test.** `TestAMachineIsFetchingUntilItsInventoryKeepsTheLastFile` in `test/sim`.
