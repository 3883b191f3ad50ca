# A store's own program got conflict copies, and its deleted store back

Found by a model that ran real programs by turns on two devices. Release 0.3.0 did neither. `borg delete; borg init` brought the whole old repository back beside the new one.
Each run of Chromium on another device left a copy of `CURRENT` in one LevelDB store, and brought back another that it had destroyed.

**Cause.** A process counted as a unit's program only if it had itself read a marker. A new store has none, and LevelDB destroys one without reading it. In Chromium one process opens and renames the files, and another writes them.

**Fix.** It is enough that the process which opens or renames the file has shown itself. Opening `LOCK` to read and write shows that too, since a copy opens its files only to write them.
`borg` and `restic` are known by name, as git is, when they fill a deleted store of their own kind.

**Wrong guess.** The name was first taken from the mount's cache of processes. A shell that runs its last command by `exec` was still `bash` there.

**Tests.** `TestAStoresOwnProgramMayMakeItAfresh`, `TestAProgramOfSeveralProcessesOwnsItsStore`. restic was not run.
