# `export` with no index fails on a save that was given up (open)

**Found by** the tester of the fixes to `verify`. 0.2.0 has it too.

**Symptom.** A half-sent new file is given up, since its holder has lost its store. B then loses its index while it is stopped. `export` tries that file and fails, in every run, but writes the others.
With the index it passes, and a B that is started does not list the file.

**Cause.** Not traced. The rebuild for an export seems not to apply the giving up.

**Fix.** None was tried.

**Test.** `test/known/testdata/export-without-index-fails-on-given-up-save.py`, expected to fail.

**Closed** by [the root record](../root-record.md). Go tests have replaced the script.
