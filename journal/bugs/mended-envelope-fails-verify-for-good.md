# A mended envelope fails `verify` after a rebuild (open)

**Found by** the tester of the fixes to `verify`. 0.2.0 has it too.

**Symptom.** `verify` mends a lone device's damaged envelope, and a second `verify` is clean. The index is later lost. Every file is whole, but `verify` and `export` fail, and still did after five restarts: 3 of 3 runs.

**Cause,** likely but not traced. The damaged record stays in its segment, and the rebuild counts its version as lost, though that was written again on a new chain.

**Fix.** None was tried. `export` still writes the files.

**Test.** `test/known/testdata/mended-envelope-fails-verify-for-good.py`, expected to fail.

**Closed** by [the root record](../root-record.md). Go tests have replaced the script.
