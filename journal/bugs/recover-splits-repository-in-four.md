# `recover` made up to four copies of one side

**Found by** a model testing 0.3.0. Its area was commands.

**Symptom.** Some had neither new commit, and all were called this device's.

**Cause.** The guess that [hid a side from the depot](depot-hides-a-repositorys-conflict.md). With its author evicted, each state on the way became a copy that stood for no state, so none replaced another.

**Fix.** Each state has a [seal](../unit-seals.md), and a rebuilt side is copied exactly when it matches and its content is held. It costs up to 26 bytes for each version in a unit.

**Test.** `TestASideFromTheDepotShowsWithoutItsAuthor`, which has the same cause.
