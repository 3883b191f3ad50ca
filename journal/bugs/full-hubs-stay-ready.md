# Full hubs stay ready (rank 3)

**Open. Found by** the tester of the operator's tools. No fix has been tried. The cause is read from the code, and the rank is model-labelled.
[Its script](../../test/known/testdata/full-hubs-stay-ready.py) shows it.

- Promise: docs/hubs.md, "A disk fills or fails: the hub exits".
- Steps: hub policy; the disks of two idle hubs of three fill.
- Got: the laptop cannot unlock, yet both run on and `admin hubs` says `ready`.
- Cause: `shell/hub/shares.go` `failed` only logs; only the WAL ends the hub, and locked devices write nothing to it.
- For users: watch hubs' free space, and their logs for "the store of shares has failed".
