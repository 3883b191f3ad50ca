# A rescued machine filled the depot with synced files

**Found by** the outside check, whose check was loosened for it, and by models testing 0.4.0, with three scripts.

**Symptom.** Its first save was refused for room, and `status` called synced files "only on this device". With a repository that was not kept, `sync --wait deposited` never passed.

**Cause.** It had no report of the members that were off, so each rescued file passed for an only copy. And a barrier waited for directories that follow content which only the desktop has.

**Fix.** Content that an inventory calls synced is not due to a member that has yet to report, unless one of the machine's own changes rests on it. `status` says that it is not sure of those files, and a barrier does not wait for them.
To send them as parcels that give way was the first idea. Those would not count as deposited either, and would be sent again into each gap.

**Cost.** A member that does lack such a file gets it one turn later. The machine is not called safe until a member has been on.

**Test.** `TestARescuedMachineLeavesTheDepotToItsOwnSaves` in `internal/replica`. The outside check requires the first save to fit again.
