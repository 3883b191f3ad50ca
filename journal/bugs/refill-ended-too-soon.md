# A device that had lost data answered too soon

**Symptom.** It said that a synced file was missing, or served an old version. Nothing was lost. Each way was found by reasoning from the promise and confirmed by a test that failed. The outside check met the first independently, in seed 3021.

| Way | Test |
|---|---|
| History is sent before what replaced it, and was served as current if the link broke in between. | `TestHalfRefilledDeviceServesNoHistoryAsCurrent` |
| A stale peer ended the refill, though the device's own index named files that it lacked. | `TestStaleWitnessCannotDenyWhatTheIndexNames` |
| Listings left out an erased file before every member had been asked for it. | `TestMembersCanBeAskedOneAtATime` |
| What a peer had offered was forgotten when it left. | `TestOffersOutlastThePeerThatMadeThem` |
| A restored backup that was still fetching called itself filled. | `TestOldDiskThatIsStillCatchingUpIsNoWitness` |
| So did a device with damaged files, which it does not offer. | `TestDamagedPeerIsNoWitness` |
| A peer offered neither a replaced version nor its uncommitted successor. | `TestWitnessOffersAFileWhoseNextVersionIsNotYetDurable` |
| Proof of a rollback was ignored once the device had finished starting. | `TestOldDiskFoundOutLateStillRefills` |

The outside check then found another (seeds 3078 and 3120). An old home named only devices that had been evicted and stopped. Their refusals ended its wait in 30 ms, and a member dialled it at 110 ms. `TestDeviceThatReachesNobodyWaitsToBeDialled` and `TestNewerLogFromALatePeerMeansCatchingUp` hold that.

One more way, through thinned history, has [its own page](thinned-before-the-commit.md).

**Cause.** "Filled" meant "not known to be empty", and was used to mean "has offered everything".

**What let it in.** The simulator judged only how a circle ended, not what it answered on the way.

**Fix.** [One phase, and a stricter witness](../catching-up.md#when-a-device-may-answer).
