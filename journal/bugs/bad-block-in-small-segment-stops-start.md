# Bad block in small segment stops start (rank 2)

**Open. Found by** the tester of the fixes to copies and catching up. No fix has been tried. The cause is read from the code, and the rank is model-labelled.
[Its script](../../test/known/testdata/bad-block-in-small-segment-stops-start.py) shows it.

A read error should count as damage. One rotten bit in a segment of one block, as that of one ignored file, stops `up`, and `export` writes nothing.
Cause: `outage` in store/index.go takes it for an absent disk. The error also names `store/...`, where the file is `ignored/store/...`.
For users: move `ignored` out of the home, as the error says. The synced files are sound.
