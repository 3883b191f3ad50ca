# An admin was not told of writes to a file that was still open

**Found by** the tester of the operator's tools.

**Cause.** The count that a device gives its hubs had the drafts that earlier runs had left, and not those of the running mount.

**Fix.** It counts the drafts in the home, whoever wrote them. A file that is both unsynced and open counts twice.

**Test.** `TestAnAdminIsToldOfWritesToAnOpenFile`.
