# Recorded load merged a unit's side file by file

Found by a model's recorded load through a depot, in one of twenty runs at 1cbc6f93 (seed 981008).

**Symptom.** A conflict copy of a marked unit had the files of two states, with conflict copies inside it.

**Cause.** Sync merged nothing, and the thief had no part in it. The record shows one program that had a file of the unit open for writing, read one side, and then wrote into another that had just taken the name.
Its saves were stale there, so each left a copy. That is what [an earlier fix](held-unit-changes-sides.md) had left: the kernel repeats a call only once, and for 30 s after a change of sides every first try
is spent on `ESTALE`. If the sides changed again during the second, the hold landed on the side that had lost the name.

**Fix.** A hold that a path leads to is on the side that has that path.

- Each unit that a repeated call walks into keeps its name for a second (`keepWay`), and so does the one in which the first try was made.
- That second can run out, or `sync` can end it. If a name on the way then leads elsewhere, the call fails with `ESTALE`, and holds nothing.

**Numbers.** Four mounts, with a program on each in each of 16 units, for 70 s. Each opens a file for writing, reads another twice, and mostly adds to it.

| | Rounds | The file changed under the hold | Rounds that met a copy inside the unit | Calls that failed |
|---|---|---|---|---|
| Before, 3 runs | 14,764 | 6 | 6 | 0 |
| After, 3 runs | 14,509 | 0 | 0 | 0 |

A first version of that load wrote bytes that had nothing of what it had read. It got copies inside the unit with the fix too, since such saves look stale.

**Cost.** Two more lookups for each directory in a unit, in a repeated call only. It was not measured. A reader whose call is repeated also keeps the name for that second.

**Left.** The mount is not told when a repeated call ends in the kernel, or fails. That thread's next call then passes for the repetition, and can hold the old side if the kernel has yet to get the notice.

**Tests.** `TestAUnitKeepsItsNameWhileACallIsRepeated` and `TestARepeatedCallHoldsNoSideThatHasLostItsName`.
