# Damage uncovered the older version, for want of a mark

**Symptom.** Found by reading, and confirmed by tests. A device found a file's envelope damaged, and was restarted before it met a peer. It then served the
previous version as current, with no error. Damage to a chunk did the same, if the file's transfer had been finished after a restart.

**Cause.** Only a mark tells damage from a write that a crash cut short, and there were three ways to be without one. A rewrite made marks only for the envelopes
that it moved, so it dropped that of a lost envelope, and any whose envelope lay in another segment. And a commit wrote none if the run had not started a segment.

**What let it in.** The tests damaged a stopped home, or let the repair finish before the restart.

**Fix and tests.** A rewrite carries over the marks of current versions that it does not move, and a commit starts a segment if it must.
`TestRewriteKeepsTheMarkOfALostEnvelope`, `TestVersionCompletedAfterARestartIsMarked`.

**Left.** A version gets no mark if the run dies between its commit and the mark's reaching the disk, or if a full disk refuses the mark. [That was fixed later](marks-never-made-up.md).
