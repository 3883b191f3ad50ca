# A large copy sends an ignored link in a linked directory (open)

**Found by** the tester of the fixes for copies and ignore rules. 0.2.0 has it too.

**Symptom.** `cp -rL` goes through a link to a directory, whose own rules cover a link in it. If over 32 MiB come first, the other devices get that file.

**Cause.** That of [any ignored link](large-copy-sends-ignored-link.md). be39d65f missed this case, since it read the rules only as far as the first link.

**Fix.** None, now that be39d65f is undone. Another attempt must pass this script too.

**Test.** `test/known/testdata/large-copy-sends-link-in-linked-directory.py`, expected to fail.
