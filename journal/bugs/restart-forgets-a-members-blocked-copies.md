# Three devices that took turns never became level

**Found by** the simulator, with a tight quota.

**Symptom.** A device sent the parts of a file again and again to a member that had all of it. They displaced those of the earlier file that this one followed, which so never arrived.

**Cause.** The index left out a member's copies that could not show yet. A peer says them again in the next flow, but a note that has been heard is not heard twice. So after a restart the file seemed to have one copy.

**Fix.** The index has them too, still marked as blocked, at the end of its state, where 0.3.1 does not look.

**Test.** `TestACopyThatCannotShowYetIsRememberedAfterARestart`.
