# Evicting a standby stranded what was kept for it

**Found by** models testing 0.4.0, with four scripts.

**Symptom.** A thief ran `standby off`, or a helpdesk evicted the standby, and a lone user's files could not be had again. A rescue that replaced a stolen phrase stranded the work that it had passed over, and the whole folder if its machine never started.
`phrase` on a paused laptop left nothing to rescue, while `status` said that the hubs kept it all.

**Cause.** Keepers erased a standby's pieces with its eviction, the depot gave its slips to nobody, and nothing could sign in a circle with no key left. A device did not note which standby its inventory was for.

**Fix.** Pieces stay for 30 days and go to an approved rescue, and a new phrase's ticket boxes the old owner key. `restore-shares` revives the standby of someone with no device. A rescue that evicts the only standby makes another at once.
An inventory stops counting when a new standby serves. [The decision](../evicted-standbys.md) has the options, the costs and what is left.

**Test.** In `internal/shell/device`: `TestARescueTakesWhatWasKeptUnderEarlierPhrasesAndStandbys`, `TestWhatARescueLeavesOutlastsTheThiefsStandbyAndPhrase`, `TestTheRootKeyUndoesTheEvictionOfALoneUsersStandby` and `TestAnAdminsOrderToGiveTheFilesUpStands`.
`TestAnAdminRevivesAStandbyOnlyOnceNoMemberIsLeft` is in `internal/rules/circle`.
