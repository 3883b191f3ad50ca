# `--timeout` tripped while a transfer was moving

**Found by** the tester of connections.

**Symptom.** Over TCP at 1 Mbit/s, `put --timeout 3s` exited 3 with "made no progress", though 311 kB had left in those 3 s.

**Cause.** As in [a slow read](slow-holder-called-offline.md), progress was counted in whole frames.

**Fix.** A flow notes what each long frame carries until the peer confirms it. A wait's gauge moves when the link has had a kilobyte acknowledged while such a frame, with something
that the wait may be behind, is on its way. It also moves while a long frame is arriving. Any byte at all would not do: heartbeats and later saves would then
[keep every wait alive](timeout-never-fires.md).

**What is left.** Over TCP, only Linux tells how much of an urgent frame has been acknowledged. Elsewhere such a frame, of up to about 1 MiB, still counts as one step.

**Test.** `TestAGaugeMovesWhileALongFrameLeaves`.
