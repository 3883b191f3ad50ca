# A deleted repository showed with only its index

**Found by** schedules 13009025, 14006751 and 16114770 of `TestUnitsWithADepot`.

**Symptom.** One device ran `git status` while another deleted the repository. `.git` then showed with only `index`, until a chore dropped that, even under a program. After two deletions it could stay for good.

**Cause.** A look is a version, and kept its directory in the view. In the lasting case, the first deletion's side had struck the look before it could show. The second deletion named only the look, so the index that had been looked at stayed, and was copied as a side.

**Fix.** A deleted unit is not listed for the sake of its looks. And once a deletion shows, all that other sides have replaced leaves the view.

At first `mkdir` used the unlisted directory again, index and all, which schedule 16135276 found. It now makes a new one.

**Not taken.** Keeping looks on their device until the next real change would end this whole kind. It needs versions that never leave, and release 0.3.1 would still send its own.

**Tests.** `TestALookNeverShowsADeletedRepository`, `TestANewRepositoryGetsNoLookAtTheDeletedOne` and `TestADeletionOfALookTakesTheIndexThatWasLookedAt`.
