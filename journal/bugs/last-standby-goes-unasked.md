# The last way to a user's files could be evicted with no word of them

**Symptom.** Once no device has a user's files, only the standby gets them. Each way to evict it had its own words, or none.

| Way | Before | Now |
|---|---|---|
| `admin evict --standby` | The same sentence for everyone, which `--yes` passed | Refuses without `--forgo` |
| `POST /v1/standby-evictions` | Warned after it had signed | 409 without `forgo` |
| The console | The same sentence for everyone | Names the loss, and has a box that the server checks |
| A second admin's approval, and offboarding | A consequence | A warning with the loss |
| `standby on`, `standby off` and `phrase`, on a rescued machine with no folder | `on` and `phrase` asked nothing | Refuse until the folder is there, or `rescue --empty` |
| `evict --since`, on such a machine or of the last device | Evicted it | Spares it |
| `rescue`, once it finds that the phrase is known | Replaced the phrase, and so the standby, with no folder taken | Leaves that to the user |
| `rescue` with too early a time, and `admin evict --since` | Refused, and spared it | The same |

**Fix.** `stakes.Eviction` names the loss, and `Evictor.EvictStandbys` refuses unless it is told to give the files up.
An admin cannot tell that a rescued member has no folder yet, and then gets only the general sentence.

**Tests.** `TestAMachineWithNoFolderKeepsTheOnlyWayToIt` in `internal/shell/device`, `TestTheLastStandbyGoesOnlyOnceTheFilesAreGivenUp` in `internal/front/web`, and `TestEveryRouteIsAsDescribed`.
