# A chmod of the directory that get wrote into was never put

**Symptom.** Found by the tester of the fixes to commands. After `get d EXISTING; chmod 700 EXISTING`, no `put` changed the folder's mode.

**Cause.** A directory that exists keeps its own mode, so its attributes were noted as unknown. The next `put` took whatever it found for the
starting point.

**Fix.** `get` notes the mode that the directory has, and `put` saves a mode that differs from that.

**Test.** `TestChmodOfADirectoryThatGetFoundIsPut`.

**Left.** An extended attribute that is set on that directory before the first `put` is still not saved. A script shows it.

**Weighed for that.** Saving each attribute that the folder lacks would bring back one that another device has removed, after a second `get` into the same directory. The note has no room for the directory's own attributes.
