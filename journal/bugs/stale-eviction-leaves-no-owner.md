# An eviction on a device that missed a change of phrase can leave no phrase that works

**Found by** the tester of membership.

**Cause.** The phrase was changed on the laptop that is later evicted, by a device that has not heard. The eviction voids the new phrase, since a thief may have made it, and the void record still revokes the old one.

**Done.** `evict` gathers the log from whoever is in reach first. `status` [says when no phrase works](racing-phrase-changes-leave-no-owner.md), and gives a way out that keeps every file.

**Fix.** With nobody in reach the device cannot know, and an eviction must work offline. Reviving the old phrase would undo a change that was made because it had leaked. [Both together set a new one](../phrase-in-a-process.md#rival-phrases-work-together) (`TestAPhraseThatCrossedAnEvictionWorksWithTheOldOne`).
