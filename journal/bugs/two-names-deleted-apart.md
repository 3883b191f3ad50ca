# Two names of one file are deleted apart, and one stays (open)

**Found by** the simulator: seed 915000003 with a crash at 233, on 7b61014.

**Symptom.** A file has two names and a conflict. One device deletes the directory with the first name, and another deletes the second. The first name and its directory are there at the end. No bytes are lost, and deleting it again works.

**Cause.** Read from the trace alone. Each deletion is a move to the name that the other takes away, and a file that no deletion has struck keeps a name.

**Fix.** None tried. It is in the rule of merging, as [link-apart-undoes-rename](link-apart-undoes-rename.md) is, and 0.2.0 must show the same folder.
