# A thief's draft replaced a file after `join --keep-key`

**Found by** a model testing 0.3.0, in the area of the core.

**Symptom.** Unsaved bytes from an evicted laptop took the file's name everywhere.

**Cause.** Drafts were marked only as they moved to a new key.

**Fix.** A join that keeps the key marks them too, before it takes effect. No draft of an earlier membership replaces a file, though an honest one must then be moved by hand.

**Test.** `TestADraftReplacesNothingAfterAJoinThatKeepsTheKey`.
