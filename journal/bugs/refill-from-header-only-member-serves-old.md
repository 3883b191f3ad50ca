# Refill from header only member serves old (rank 2)

**Open. Found by** the tester of the fixes to copies and catching up. No fix has been tried. The cause is read from the code, and the rank is model-labelled.
[Its script](../../test/known/testdata/refill-from-header-only-member-serves-old.py) shows it.

D4, D6. A loses its store and refills from C, which has only the header of a save that A had synced. A serves the version before, says safe, and `sync` succeeds. 2 of 2.
Cause: the watermark has headers only, so it is reached. `doubts.review` ends the doubt since no known member has the content, and B's report went with the store.
For users: after a device has lost its store, bring every member online before you trust it.
