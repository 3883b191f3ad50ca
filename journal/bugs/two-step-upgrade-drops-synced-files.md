# An upgrade by way of 0.1.1 dropped synced files

**Found by** the tester of upgrades.

**Symptom.** A laptop with unsent edits went from 0.1.0 to 0.1.1 and on, and was lost while it sent them. All 20 files left the folder.

**Cause.** The cuts that 0.1.1 wrote do not name their carriers. They took the desktop's versions while the laptop's were only placeholders.

**Fix.** `MadeFor` has such a cut wait for the pending carriers just before it on its chain that have one of its lines, or the name of one of its victims.

**Cost.** A member on 0.2.0 still gives such a cut effect at once, and lacks those files until it is upgraded and its index rebuilt, or they are saved again.

**Test.** `TestUpgradedEditsReplaceTheirFilesOneByOne`.
