# Others' conflict swapped a unit under its program

**Found by** a model testing 0.3.0. Its area was histories.

**Symptom.** A store's commit was split between two sides, and an `hg commit` corrupted its repository.

**Cause.** The store was made in one batch, and had no stamp. For Mercurial, the hold passed to a copy, and the old directory then took the changes that had waited. It showed again as another side, and drew the locks and the program's ids with it. The mount found no lock, and let go.

**Fix.** A unit has a stamp from its birth. A directory whose holders have gone on in its copy takes no other device's change, so it stays hidden.

**Test.** `TestAProgramFindsNoOtherSideOnceItsUnitIsCopied`.
