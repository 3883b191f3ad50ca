# `link/..` in a local path led to another file

**Symptom.** Found by the tester of situations from public reports. `get` replaced a file that was never named, and `put` saved
the wrong bytes.

**Cause.** Package filepath cleans `link/..` away as text, where the kernel follows the link first.

**Fix.** `disk.Physical` resolves a path up to its last `..`. `get`, `put`, `export`, the names of checkouts, `--home` and
`--mount` use it.

**Test.** `TestDotDotLeadsBackFromALinksTarget`.
