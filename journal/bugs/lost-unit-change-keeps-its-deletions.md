# A change that lost its content kept its deletions

**Found by** a model testing 0.3.0. Its area was histories.

**Symptom.** `git gc` wrote a pack, which was damaged before it synced. The loose objects then went from the sound device too.

**Cause.** The damaged state's line included the sound one's, so it took that one's place.

**Fix.** A state that lacks a version which has been given up ends no other. Its copy stands for no state, and does not take the name.

**Test.** `TestAStateThatHasLostAFileEndsNoOther`.
