# The base of a deleted edit was sent for ever

Found by the simulator, in seed 8510003127 of `tight-three`.

**Symptom.** Months after the last save, two devices each sent a quota of parts at every sitting.

**Cause.** A small edit of a large file waited in the depot for a third device, which lacked its base. So the base was due, even once the file had been deleted. The third device refuses parts of what is only history.

**Fix.** An edit that has two copies and has been replaced for good makes no base due.

**Test.** `TestNoBaseIsSentForAnEditThatIsOnlyHistory`.
