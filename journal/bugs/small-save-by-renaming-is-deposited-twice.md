# A small save by renaming is deposited twice

**Symptom.** A file of up to 1 MiB that was written under another name and then renamed cost 2.05 times its bytes.

**Cause.** The two names are two versions with one content. A small parcel does not ask what the depot has, and sent the chunks of each.

**Fix.** A parcel lists each chunk once, and does not send those of a version that it replaces and that the depot has just been given.

**Test.** `TestASmallSaveByRenamingIsSentOnce`.
