# A change of hubs that "failed" took effect

**Symptom.** Found by the tester of the operator's tools. A disk error made `hubs remove` exit 1, and the next command removed the hub.

**Cause.** The notice, which carries the new list, is saved before the home's own copy of the list. A failure of the second write was reported as the whole command's.

**Fix.** The change stands once its notice is durable, and the command goes on. A later command writes the copy.

**Test.** `TestAChangeThatStandsIsNotCalledAFailure`.

**Left.** An `admin add` that fails on a disk error may leave that admin listed, to be revoked.
