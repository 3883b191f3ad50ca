# A revival made an old approval good again

**Found by** a model testing the revival of standbys. No release has it.

**Symptom.** A helpdesk approved a machine by mistake, and evicted the standby to stop it. A routine `restore-shares` brought the standby back, and that machine joined and read the folder with no new approval.

**Cause.** An approval lasts a day and names only the machine. The revival did not look at the keepers' record of approvals.

**Fix.** A circle for whose kept standbys any machine has been approved waits for `--revive USER`. Voiding the approvals by their dates would compare two admins' clocks, and would not stop a machine that had kept the standby's keys.

**Test.** `TestARoutineRunUndoesNoEvictionThatStoppedAnApprovedMachine`, in `test/e2e/rescue`.
