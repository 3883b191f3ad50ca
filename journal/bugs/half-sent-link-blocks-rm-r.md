# A link to a half-sent file blocks `rm -r`

This page is as of 0.2.1. [Local links](../local-links.md) says what format 4 has changed.

**Found by** the tester of the fixes to `verify`. It is a cost of [the fix for removing such a link](removed-link-of-half-sent-file-stays.md), and 0.2.0 does not have it.

**Symptom.** A directory has one name of a half-sent file that outlived its deletion, and the holder is off. `lockbox rm -r d` removes nothing, and names only `d`: 4 of 4 runs. Before that fix it also
exited 1, but removed the other files. Saving by rename over that name gives `EHOSTDOWN`.

**Cause,** read from the code. `requireWhole` refuses the whole plan for one draft.

**Fix.** None. Two were weighed, and neither was built. Undoing that fix, or exempting plans of several drafts, would again accept a removal that does not take effect and then fails `sync --wait saved`.
Leaving the one draft out means planning anew for the directories above it. The refusal changes nothing, and `rm -r` on the mount removes the rest.

**Test.** `test/known/testdata/half-sent-link-blocks-rm-r.py`, expected to fail.
