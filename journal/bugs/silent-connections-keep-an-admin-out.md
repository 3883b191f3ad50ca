# Silent connections kept an admin out of a hub

**Symptom.** Found by a model that tested the fixes to 0.3.0. With 600 connections that sent nothing, `admin evict` at a hub with 256 open files said that no hub answers.

**Cause.** Each held its descriptor for 8 s before the hub could tell who it was, and the admin waited behind them in the kernel.

**Fix.** A hub that can accept no more closes the oldest connection that has sent no first record for 50 ms. With room to spare it still waits 8 s.

**Cost.** A timer and two channels for each connection until its first record, not measured. At a full hub, a client whose first packet is lost may have to dial again.

**Left.** Devices are still turned away while silent connections fill the reserve, and nothing stops a flood that sends a first record.

**Test.** `TestSilentConnectionsKeepNoAdminOut`.
