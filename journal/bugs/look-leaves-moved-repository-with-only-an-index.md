# A moved repository was left with only its index

**Found by** a model, with `TestUnitsWithADepot`.

**Symptom.** One device moved a repository and ran `git status`, while another deleted it.

**Cause.** The mover refills a unit only if the deletion has left it empty, and the look had kept the index.

**Fix.** Looks do not count there.

**Test.** `TestALookKeepsNoMovedRepositoryFromBeingRefilled`.
