# A device that was not yet filled kept its earlier saves to itself

Found by the simulator, in seed 8510015558 of `tight-late`.

**Symptom.** A newcomer saved a file that was larger than the depot. One sitting's parts crossed, and the rest never did.

**Cause.** Until it is filled, a device does not know who has what, so it deposits only its own changes. It took those to be the ones of this run. Any save that had not left before a restart then waited for the fill.
Here the fill waited for the save in turn: a member had a mark for a version that was pending behind it, so that member's note was no witness.

**Fix.** It also deposits the changes that its root record calls its own, if they are not synced or no member is known to have them.

At first that set was worked out afresh each time. It then shrank under a plan that had counted on it, which seed 8800015373 at c7b8fdbf caught. It is now taken once, at the start.

**Test.** `TestANewcomerThatIsNotFilledDepositsTheSavesOfEarlierRuns`.
