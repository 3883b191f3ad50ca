# A new unit was given up before the edit that it rests on had come

Found by a model testing the fixes to 0.3.0, which passes both cases. A laptop edits a file, makes its directory a unit, and deposits both. The founding can arrive ahead of the edit's bytes.

| Then | Result |
|---|---|
| The laptop loses its store, and is refilled. | The edit was in no file and no history, and `sync` succeeded. |
| It is evicted, and the survivor restarts before `recover`. | The rename was undone, or the unit was split into copies. |

**Cause.** A founding that fails its seal is refused once its author counts as gone. A device always counted itself as gone. It also took its circle to have no depot until its network had started, which is after its jobs.
The refusal ends the directory. The edit then arrived there, and stayed parked for good, since a version of the basis is never late.

**Fix.**

- A device is not gone while versions of its own that have come back to it wait for content that may come.
- Until the shell has said whether there is a depot, there may be one.
- A version of the basis that is parked in an ended unit is late if no copy has the founding's state. It gets a conflict copy with the rest of the basis.

The last is needed since a refilled device waives its edit if no member has the bytes, though the depot is out of reach. The result is then a conflict, with the edit in one side.
Ignoring such a waiver in `mayBeMended` was tried first. It did not help, since the other device then took its directory for apart.

**Cost.** A command that runs with no `lockbox up` gives up nothing that a removed device has left half sent in a unit.

**Tests.** `TestARefilledDeviceAwaitsTheEditThatItsOwnUnitRestsOn`, `TestAnEditThatTurnsUpAfterItsUnitWasGivenUpIsKept` and `TestARestartBeforeRecoverGivesUpNoUnit`.
