# A whole side of a unit was named as incomplete

**Found by** the simulator, at seed 23000789 of `TestUnitsWithADepot`.

**Symptom.** A power cut took two saves. Several changes later the unit had a conflict, and that device's side was copied as `NAME (incomplete)`, with all its files.

**Cause.** A line keeps the tags of only two runs of a writer. Without its tag, the run of the lost saves seemed to lead to the state.

**Fix.** A lost save counts against a state only if the line names its run, or the state's sum cannot rule it out. A sum says nothing of attributes, nor of the bytes of a file that looks rewrite.

**Test.** `TestASideThatMatchesItsSumIsWholeAfterAPowerCut`.
