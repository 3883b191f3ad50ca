# Silent connections kept an admin out of a hub

**Symptom.** Found by a model that tested the fixes to 0.3.0. With 600 connections that sent nothing, `admin evict` at a hub with 256 open files said that no hub answers.

**Cause.** Each held its descriptor for 8 s before the hub could tell who it was, and the admin waited behind them in the kernel.

**Fix.** A hub with no room for a new connection closes the oldest that has sent nothing for 500 ms. The first fix [dropped slow clients](full-hub-drops-slow-clients.md). With room to spare it still waits 8 s.

**Cost.** A timer and two channels for each connection until its first byte, not measured.

**Left.** Devices are still turned away while silent connections fill the reserve, and nothing stops a flood that sends a byte.

**Test.** `TestSilentConnectionsKeepNoAdminOut`.
