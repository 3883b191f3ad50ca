# A large copy into a directory that exists sends an ignored file (open)

**Found by** the tester of the fixes for copies and ignore rules. 0.2.0 has it too.

**Symptom.** `mkdir q; cp -a p/. q` reaches `.env` after 32 MiB and before the rules, and the other devices get it.

**Cause.** `sources.copier` reads a source's rules only for directories that the program has made. Elsewhere it may be picking files, and never bring the rules.

**Fix.** Two were weighed, and neither was built. To read one level more for every `cp -r` would hold all of `cp -r out MOUNT` if the rules beside `out` cover it, and a cache may have no room for that. To do so only for a source that ends in `/.` needs to know from the arguments which directory is the target, and a wrong guess leaves files ignored for good.

**Test.** `test/known/testdata/large-copy-into-existing-directory-sends-ignored.py`, expected to fail.
