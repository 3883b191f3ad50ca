# `pin` succeeded with only a file's earlier version here

**Found by** the tester of the core. 0.2.0 has it too.

**Symptom.** Two members synced a new version and went off while a third was fetching it. `pin` there said "kept on this device". The manual sends users to `pin /` before `export`, `leave` and a new circle.

**Cause.** `Pin` walks the folder as readers see it, with the last whole version standing in for one that cannot be read. It then waited for the stand-in, which was here.

**Fix.** It walks the current versions, and so fails with the names of the members to bring online.

**Test.** `TestPinIsNotContentWithAnEarlierVersion`.
