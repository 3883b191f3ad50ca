# A start without a mount skipped the drafts

**Symptom.** Found by the tester of the mount. A device was killed 7 s after an update to an open file, and started without `--mount`. It
served the old bytes, and `sync` and `status` called everything safe.

**Cause.** Drafts belonged to the mount. Only `mount.Start` looked in `drafts-1/`.

**Fix.** They are the device's, in the new package `shell/drafts`. Every start tries to save them before it answers, and goes on trying.
`status` counts and names those that are left, and `sync` and `leave` save them first or fail. A draft is removed only once its bytes are in
a version on the disk. One that does not open is kept, and the message says which file to delete to give it up.

**Test.** `TestDraftIsSavedWithoutAMount`, `TestDraftThatDoesNotOpenIsKeptAndCounted`.

**Cost.** A damaged draft fails `sync` and `leave` until its user deletes it. A start waits up to 2 s for other devices if a draft's base is
not here.
