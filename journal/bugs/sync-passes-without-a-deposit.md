# `sync` succeeded without a save that had been deposited

**Found by** a model that had two devices work by turns for 45 minutes.

**Symptom.** `sync` exited 0, and the old text was read. It also did so while keepers restarted, and on a device that said "Catching up".

**Cause.** It asked only one keeper, which had yet to get the parcel from another. It claimed that depot even if it was lost before the end, and did not look at the device's doubts.

**Fix.** [It polls the keepers](../sync-and-keepers.md), and fails in the other cases.

**Tests.** `TestAPollBringsWhatAFarKeeperHasJustTaken`, `TestSyncWaitsForADepositThatIsOnItsWayBetweenKeepers`, `TestSyncDialsTheDepotAgainWhateverTheLastDialFound`, `TestSyncFailsWhileANameIsInDoubt`, and those in `replica/depot_poll_test.go`.
