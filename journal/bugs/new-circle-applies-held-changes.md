# A new circle applied changes that were being held

**Found by** the tester of upgrades.

**Symptom.** A laptop was lost while it sent the pack of a `git gc`. The desktop showed the whole repository. After `init --new-circle` it had lost the loose objects and could not read the pack, with no warning.

**Cause.** The old folder was worked out without package `firm`, while the warning of `init` went by the real replica.

**Fix.** A real replica [replays the old index](join-again-loses-file-with-held-deletion.md). `init` also names the files whose latest changes it has heard of and lacks.

**Test.** `TestHeldDeletionTakesNoEffectInANewTenure/init`.
