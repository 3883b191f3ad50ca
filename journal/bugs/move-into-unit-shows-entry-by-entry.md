# A directory that was moved into a unit showed entry by entry

**Found by** a model, with `TestUnitsWithADepot`.

**Symptom.** Peers showed the outer unit with half of a repository in it.

**Cause.** The move is one change of many versions. Only bulk changes and births were written as parts with a closing note.

**Fix.** So is any change that fills a new directory. A move of more than about fifty entries still takes several steps, each a state on its own device too.

**Test.** `TestADirectoryThatIsMovedIntoAUnitShowsAllAtOnce`.
