# A file that came back stays beside its own descendant

This page is as of 0.2.1. [Local links](../local-links.md) says what format 4 has changed.

**Fixed while history has the original, and open otherwise.**

**Found by** the tester of known limits.

**Symptom.** A device joined again and brought back a file that only absent members had too. Those had edited it and made a checkpoint. When all met, the first version stayed as a conflict copy. Nothing is lost.

**Cause.** The copy is struck when its original arrives, and a checkpoint has forgotten the original. That was only half of it: the script also purges history, and the bug showed without the purge.
The original then does arrive, as history. If it came before its successor, nothing was known to have replaced it, so the copy rightly stayed. But nothing looked again when the successor came.

**Fix.** `noteOutlived` looks again, once a successor that has a body is shown. The strike is the one that the other order of arrival already wrote, so 0.2.0 takes it as before.
A deletion does not count, nor does a successor that is itself only history: a spare copy is the lesser fault there. It costs nothing in a folder to which nothing has been brought back.

**Tests.** `TestCarrierGoesWhenItsOriginalComesAsHistory`, and `TestCarrierStaysWhileOnlyHistoryHasReplacedItsOriginal`. The script passes if it purges only `build`.

**What stays open.** After a purge or an expiry no member has the original's id, which is all that the copy names. The members then hold just what they would if the copy were the last of another file with that name, and that must stay.

**What was weighed.** The copy could name its original's dot, and go once a checkpoint calls that dead. But a checkpoint also forgets a version whose successor is then lost, and one that format 2 gave up.
Those are the cases in which [the copy is the only one left](join-again-cut-short-loses-folder.md), so such a rule would delete it. A spare copy is the lesser fault.

A safe rule would also need a whole, firm edit of the original's file to be shown, and the original not to be of format 2. But a carrier has no field for the original's dot or file id, and the format is frozen.
They could be packed into the carrier's own file id. That would still miss a file that was renamed or deleted, and would give ids a meaning on which a deletion rests. It was not built.
