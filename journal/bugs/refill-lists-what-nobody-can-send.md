# A third device refilled a repository with files that it could not read

**Found by** a model testing 0.4.0.

**Symptom.** A laptop committed, packed its refs and deleted a project offline, while a desktop moved it. The laptop then showed no `.git`. A spare showed one in which git died of SIGBUS, and could not deposit.

**Causes.** A traced build showed two.

| Device | Cause | Fix |
|---|---|---|
| The laptop | Its last change was a deletion, whose note history had thinned out: only ten versions of a name stay, and `rm` wrote more. So it compared the state with the seal before, and refused it. | What has been deleted since the last known seal is counted in again for the comparison. |
| The spare | It took content for available if any member reported it. The laptop did, in its history, and had never sent it. | A device that did not move a unit must have all its content. A plain file's must be here, or have been synced. |

**Tried and dropped.** The spare could go back to the last state of which it has everything. That passed the script. But its word on what was synced may be stale, and the mover takes another's refill of a unit for whole. An older state would then stand for good.

**Cost.** A cache, or a device that lacks the deleter's last work, shows no repository until the mover or a deleter has been on.

**Tests.** `TestARefillNeedsNoSealOfALastDeletion`, `TestAThirdDeviceRefillsNothingThatItCannotRead`.
