# A started device gave an old note, and denied a deposited repository

**Found by** a model testing 0.4.0, in a week's plain use.

**Symptom.** After a film was copied in and a note beside it was edited with vim, the next device served the old note until the film had come. After a clone, it said "No such file" of deposited files, and git said "not a git repository". `cp -r` and `get` passed without them. A `sync` exited 0 a moment before a large repository showed.

**Cause.** A version was noted as waiting only if its own content was absent. A small save comes whole, and then waits for the film that it follows. An absent name was waited for only on a metered link. `sync` waited until versions were durable, but not until they were in effect.

**Fix.** Every version that waits is noted, also at a restart. A lookup or a copy waits for a name that is on its way, on any link. A listing waits for the names that a start has found, unless the link is metered. A save that is still crossing the link on which it began holds up nobody, as before. Each wait fetches what it needs first, and ends if the source goes.

**Cost.** After a start, such a read or listing waits for the film too. A listing that did not would let `cp -r` and `rsync` pass without the files, and nothing tells those from `ls`. Other directories are listed at once.

**Test.** `TestAStartGivesNothingOldOfASmallSaveThatFollowsAFilm`, `TestAStartDeniesNoNameThatIsOnItsWay`.
