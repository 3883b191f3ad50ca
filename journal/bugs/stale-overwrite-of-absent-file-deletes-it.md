# Overwriting an absent file deleted it

**Symptom.** Found by the tester of the mount. On a cache, `install` deleted a file whose unseen edit was on devices that were offline.
Making it again failed, and the file was gone everywhere.

**Cause.** The unseen version was put back by an ordinary save, which needs its content.

**Fix.** It is put back by `Plan.PutBehind`, directly as a conflict copy, which needs no content and leaves the name free.

**Test.** `TestStaleSaveNeedsNoneOfTheUnseenBytes`.
