# A file that came back stays beside its own descendant

**Not fixed.**

**Found by** the tester of known limits.

**Symptom.** A device joined again and brought back a file that only absent members had too. Those had edited it and made a checkpoint. When all met, the first version stayed as a conflict copy. Nothing is lost.

**Cause.** The copy is struck when its original arrives, and a checkpoint has forgotten the original.

**What was weighed.** The copy could name its original's dot, and go once a checkpoint calls that dead. But a checkpoint also forgets a version whose successor is then lost, and one that format 2 gave up.
Those are the cases in which [the copy is the only one left](join-again-cut-short-loses-folder.md), so such a rule would delete it. A spare copy is the lesser fault.

A safe rule would also need a whole, firm edit of the original's file to be shown, and the original not to be of format 2. But a carrier has no field for the original's dot or file id, and the format is frozen.
They could be packed into the carrier's own file id. That would still miss a file that was renamed or deleted, and would give ids a meaning on which a deletion rests. It was not built.
