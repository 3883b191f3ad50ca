# A `put` after a new circle rolled the folder back

**Symptom.** Found by the tester of the fixes to joining again. After `get` and `init --new-circle`, another device edited, deleted and renamed. A `put` of the untouched copy gave the old bytes
the name, and brought the other two names back. So it did after joining another circle.

**Cause.** The record of local copies digests `Content.Sum`, which is keyed by the circle's chunk secret. Every local file looked edited.

**Fix.** The home keeps its earlier chunk secrets among the lasting keys, and each record says in its spare bits which one it is under. A file with an earlier record is summed again under
that secret, and if it is edited, so is the folder's. Whichever matches is the base.

**Test.** `TestCopyIsStillKnownInANewCircle`.

**Not taken.** Keeping the secret in the new circle would let its former members recognise chunk sizes, and cannot be done on joining another. Going by the modification time would skip an edit that kept it.
Rewriting the record as the files come back misses a copy whose version is by then in history or gone.

**Cost.** A `put` reads such a file twice, until it has been saved or got again. On a cache that lacks the folder's file, a local edit leaves a spare conflict copy.
