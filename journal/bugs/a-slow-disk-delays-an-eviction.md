# A slow disk delays an eviction

**Symptom.** In a tenth of the fleet on one machine, devices that started after the load took over a minute to hold their circle's eviction, and the check *agreed* failed.

**Cause.** With each sync slowed to 2 s, such a device took 24 s: twelve waits in turn, of which ten came before it called anyone. Five were for directories that one call could have synced, and one repeated an earlier one.
The [last change](../where-the-time-goes.md#the-second-run) had looked only at the two that write the log.

The disk was that slow partly because of snapshots. Each member that a device met, and each note, asked for one within 0.25 s, and each takes up to eight syncs. On a slow disk the next was due before the last had ended.

**Fix.** A start syncs the store's directories together, so the eviction waits seven times, and takes 14 s. After a snapshot, and after a start, the next waits eight times as long as that took, up to two minutes, unless memory is short.
None begins while the log is being written. A quick disk sees no difference. The root record, which has what a lost snapshot must not hide, does not rest.

| Not done | Why not |
|---|---|
| Skip the syncs after a clean stop | A store that was just copied back has the mark of a clean stop too, and may be only in the cache. |
| Call the hub before the store is open | The eviction would be on the disk sooner, but the device would not yet say so or act on it. |
| Let evictions go first among a process's devices | Only the lab has more than one. |

**Tests.** `slow_disk_test.go`, in `replica`.
