# New keys on a full disk hid ignored files

**Found by** the tester of the operator's tools.

**Symptom.** With 300 kB free, the hub policy was turned on. Some 600 of 1,500 ignored files were "not found", and `get /` exited with 0 without them. They returned once there was room.

**Cause.** The store of ignored files founds a new circle when the keys change, and [its doubt ended after one try](half-returned-folder-denies-files.md). And a name that neither store has is looked up in the shared one, which had no doubt.

**Fix.** The first fix made `get` fail, and left the lookups as they were. A name that is absent now gives `catching-up` for as long as ignored files are still to come back.

**Still open.** `status` says nothing of them meanwhile.

**Test.** `TestFullDiskDeniesNoIgnoredFileThatIsBeingRekeyed`.
