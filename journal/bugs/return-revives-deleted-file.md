# A return brought back a file that had been deleted

**Found by** the tester of the fixes to joining again.

**Symptom.** A laptop was killed within seconds of a synced save of over 1 MiB. The file was deleted, purged and forgotten by a checkpoint. The laptop joined again, and the file was back.

**Cause.** The fix of join-again-loses-save-given-up-by-0.1.1 brings back a forgotten save that the device did not know to be synced, and that knowledge reaches the disk late.

**Not fixed.** Taking the rule out would lose files for good again, which is worse than a file that must be deleted twice. It should apply only to what a checkpoint of format 2 forgot. That was not tried.
