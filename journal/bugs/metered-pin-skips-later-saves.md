# A pin on a metered link skipped later saves

**Symptom.** Found by a model testing the core of 0.3.0. Files that were synced into a pinned directory were never fetched.

**Cause.** Only the `pin` command asked for content, and only for what was there then.

**Fix.** Whatever is pinned may be fetched on a metered link.

**Test.** `TestAPinOnAMeteredLinkFetchesEditsAndLaterSaves`.
