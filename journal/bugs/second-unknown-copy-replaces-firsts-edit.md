# A second copy that no command made replaces the first one's edit

**Symptom.** Two copies of a file are made with `cat`, or with `cp` from one that was got. Both are edited and put. The first edit is then only in history.

**Cause.** Neither has a note, and local files with no note take turns at a path. [Counting each `get`](second-moved-copy-replaces-firsts-edit.md) misses these, since any number of copies can come from one reading.

**Fix.** The ledger notes that a `put` has changed a path since a command last read it. An edited file with no note then keeps both versions, and counts as a copy from then on. The next reading, or `--replace`, ends that.

**Cost.** A script that puts a new temporary file at each run leaves a spare conflict copy each time, once someone has read that path with `get` or `cat`. It needs `--replace`, `put -` or a fixed local name. One that reads before it writes is unaffected, and so are two known files that take turns.

**Not taken.** Keeping both at a path that no command has read. `put a f; put b f` would then be a conflict. So copies that were taken from the mount, or from the local file that was first put, still took turns at such a path.

**Tests.** `TestEachOfSeveralEditedCopiesIsKeptThoughNoCommandMadeThem`, `TestNewLocalFilesTakeTurnsAtAPathThatIsNeverOrAlwaysRead`.
The end of `TestEachOfSeveralEditedCopiesIsKeptThoughItHasBeenMoved` read a path and put three new files, and wanted only the last. Those are this bug's very steps, so it now reads after each `put`.
