# An edit that 0.1.1 had given up did not come back

**Found by** the tester of the fixes for git.

**Symptom.** As with [a new file](join-again-loses-save-given-up-by-0.1.1.md), but the laptop was lost while it sent an edit. When it joined again, the edit was dropped.

**Cause.** 0.1.1 saves the old bytes anew when it gives an edit up. That version is no ancestor of the edit, so it passed for a successor. Whether the save had been synced was asked only if the file was gone.

**Fix.** That is asked first. The edit comes back as a conflict copy.

**Test.** The edits in `TestSaveThatACheckpointForgotWithoutItsContentComesBack`.

**Cost.** A home of 0.1.1 also brings back, as conflict copies, its saves of over 1 MiB that others replaced while it was away, if a checkpoint has forgotten them.
