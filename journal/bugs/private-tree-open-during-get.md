# A private directory was open to others during `get`

**Symptom.** Found by reading. While `get` or `export` wrote out a directory of mode 0700, other users could read the
files in it, and for good if the command was killed.

**Cause.** Directories get their modes last. Those below the top started as 0700, but the top started as 0755.

**What let it in.** The tests compared modes only at the end.

**Fix and test.** The top starts as 0700 too. `TestPrivateTreeIsPrivateWhileItIsWritten` holds it.
