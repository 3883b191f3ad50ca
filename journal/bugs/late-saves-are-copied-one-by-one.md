# Late saves were copied one by one

Found by a model, in seeds 14004891 and 14005127 of `TestUnitsWithADepot`. A device saved two files in a directory whose marker had yet to come. Each got a conflict copy of its own, and one of those was a state that no device had.

**Cause.** While the author is away, another device copies the late saves, and ends them. The next late save was copied with the basis alone. In both seeds the first was only listed, with no content, and its end let the second take effect.

**Fix.** Such a copy also has the author's earlier late saves, from history. None is made of a save whose content has yet to come from an author that is away.
A first guess was that the save was not yet durable. Waiting for that changed nothing.

**Cost.** Until that content comes, the chore looks again each second. With history off, a later copy still lacks the earlier saves.

**Test.** `TestLateSavesThatComeOneByOneAreNotCopiedOneByOne` has the first half. Only the two seeds showed the second.
