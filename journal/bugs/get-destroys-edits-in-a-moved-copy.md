# `get` destroyed edits in a copy that had been moved

**Symptom.** `get docs one; mv one two`, an edit in `two`, and `get docs two` replaced the edit, which no history had.

**Cause.** Notes go by local paths, and a file with no note counted as no copy, and so as fair to replace.

**Fix.** `get` replaces only an empty file, or bytes that the folder has had. It sets any other aside, under a name that `put` does not send, since it may be a copy of an ignored file.

**Cost.** A `get` over an unrelated file leaves that beside it. Getting different files to one name in turn leaves nothing, since each lone file is noted for any path.

**Test.** `TestGetKeepsTheEditsOfACopyThatHasBeenMoved`.
