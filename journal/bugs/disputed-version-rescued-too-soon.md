# A disputed version was written again while its successor was on its way

Found by the simulator, in seed 8200072535.

**Symptom.** A file's earlier version came back as a conflict copy.

**Cause.** A device disputed a checkpoint that one member had signed. The successor's header then came, and the earlier version stood in until the content would. A disputed stand-in is rescued, since the successor may be false. That did not wait for the fetch.

**Fix.** It waits while a member or the depot offers the successor and this device means to fetch it. The version stays disputed and kept meanwhile.

**Test.** `TestADisputedVersionIsNotRescuedWhileItsSuccessorIsFetched`.
