# A link made apart undoes a rename (open)

**Symptom.** Found by the tester who played the journal's admitted limits. One device renames `old` to `new`. Another links it,
and renames the link. The file ends as `old` and `extra`.

**Cause.** The link's rename counts as a move, and wins. The plain rename lists no lost name.

**Fix.** None. Two changes to what is written were thought through. If every rename listed its lost name, two renames made apart
would give both names. If renaming a link did not count, the link's old name would return wherever it had been seen. So the rule
of merging must change, and 0.2.0 would then show another folder. No bytes are lost.
