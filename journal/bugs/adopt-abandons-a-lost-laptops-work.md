# `adopt` gave up a lost laptop's deposited work without a word

**Found by** a model testing the fixes after 0.4.0, which has it too.

**How it showed.** A lost laptop had deposited a file at a personal hub, and was evicted. The desktop was paused, or the hub was restarting. `adopt` of another hub gave no warning, and `recover` then said that the depot had nothing.

**Cause.** The command went by what `status` listed as left, which is empty until the depot has been asked. The API had no check at all.

**Fix.** The device checks, with the proof that `leave` needs: since the last removal, the hub has answered in full and has nothing left. It asks afresh, for 20 s at most, so that a hub cannot keep its circle. Without that proof the call fails with `left-work`, and the command asks.

**Cost.** Giving up a hub that has been gone since before an eviction takes `--yes`, or `force` in the API.

**Test.** `TestAdoptAsksBeforeItGivesUpAHubThatMayHaveLeftWork`, `TestAHubThatIsGoneCanBeGivenUpAfterAnEviction`.
