# Deleting a new unit breaks a changed repository inside it

**Found** by a model, in schedule 1366 of `TestMarkersAndMovesAmongPartitions`, and then on real processes.

**Symptom.** One device marks `p` as a unit and deletes it, while another changes `p/.git`. Only the changed files are left of the repository.

**Cause.** The deletion has the stamp of `p`, so the repository sees no fork. Only the basis of `p` keeps the two apart, and the deletion struck that too.

**Fix.** A unit stays one when it is deleted, which its seal says, and the deletion spares the basis. So a plain change that was made apart conflicts with the deletion as a whole.
Whatever is saved in that directory later has a stamp, and so is never taken for such a change. That also ends the mixing of a save in a moved unit with its refill (schedules 8101065 and 8300478).

| Tried first | Outcome |
|---|---|
| The chore that strikes a spent basis spares it if a unit was inside. | No change, since `rm` takes it as well. |
| `rm` spares it too, and the deleted directory is plain. | The whole side was kept in 50 scenes, and 600 schedules passed. But after a plain `rm -r p` and `restore p`, two of three real devices lacked a file of the repository. |

With the fix, six such restores on three real devices lacked only `COMMIT_EDITMSG`, which is scratch.

That first fix broke a restore by 0.3.0, which parked its own files as late for as long as the basis stood. So the deleter strikes the basis once every member has had it, and any upgraded device does so when it meets such a restore.

Three more faults turned up in testing it:

- A move into a unit or a trash struck the basis too.
- `mkdir` uses a deleted directory's id again, so a plain directory that was made where a marked one had been was a unit. It now gets a new id.
- A third device compared its directory with the basis only once. If the repository changed there while the founding was parked, it showed the deletion all the same. It now compares again.

A device of 0.3.0 strikes the basis at once, so its own deletions still broke a repository. Any upgraded device now [puts back what they took](../refill-by-any-device.md#a-deletion-that-passes-a-units-gate): `TestADeletionWithNoStampLeavesAChangedUnitWhole`.

**Test.** The rows "marked and deleted" of `TestWorkApartLeavesWholeSides`, `TestADirectoryThatIsMadeWhereAUnitWasIsPlain`, `TestARepositoryThatChangesWhileAFoundingIsParkedStaysWhole`, `TestADeletedUnitKeepsItsBasisUntilEveryMemberHasHadThat` and `TestAPlainRestoreOfADeletedUnitEndsItsBasis`.
