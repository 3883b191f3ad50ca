# A device denied synced files that it had lost under a checkpoint

**Found by** the tester of the core, with a load of thousands of files.

**Symptom.** A block of a segment was zeroed, and the index was lost. With the other member off, the device said `member` and gave "not found" for synced files.

**Cause.** A checkpoint restores the frontier, so the watermark was reached. What it lists and the segments lack counted as having yet to come, and the store stayed filled.

**Fix.** A rebuild that lacks a listed version leaves the store not filled, and so does any replay that finds the mark of one. The index notes that a rebuild is under way, since a kill can end one
half-way. The file `filled` goes during the load: a stop just after it used to save the index first, and so forget the loss. `verify` counts those versions.

**Wrong guess.** That every rebuild may be treated so. A device that is staging a checkpoint has yet to get what that lists, and must go on showing what it had. There only a mark shows a loss.

**Cost.** A device that loses its index while it fetches a checkpoint which removes nothing there now needs a member before it answers. It cannot be told from one with a lost segment.

**Test.** `TestEnvelopeThatIsLostUnderACheckpointIsNotDenied` and `TestRebuildThatIsKilledHalfWayStillFindsALossUnderACheckpoint`.
