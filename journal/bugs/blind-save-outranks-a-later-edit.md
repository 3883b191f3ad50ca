# A blind save kept the name against a later edit

**Found by** a model testing the fixes for stale saves, in the set-up of `overwrite-deletes-conflict-copy`.

**Symptom.** Two devices ran `cat f; echo x > f` apart. Both edits stayed, but the earlier had the name. We first took the failure for a spare copy, and there was none.

**Cause.** A save that spares a version was ranked above it, and so above that version's later edits too.

**Fix.** Such a write takes the spared file's rank, if its time gives it the name anyway. An empty one, one from a slow clock, one beside an earlier conflict and a save by rename still rank higher.
Ranks only choose which side has the name. Letting `cat` excuse its shell would also have passed, but a loop that backs files up makes the same calls.

**Test.** `TestTheLaterOfTwoSavesApartHasTheNameThoughTheOtherWasBlind`.
