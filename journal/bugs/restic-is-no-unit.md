# A prune against a backup damaged a restic repository

**Found by** a model testing 0.3.0. Its area was units.

**Symptom.** A snapshot lacked data, and no conflict was listed.

**Cause.** The table of units did not know restic.

**Fix.** It does, by `config`, `data`, `index`, `keys` and `snapshots`. Its locks stay on their device. Each start looks for directories that an older index took for plain ones.

**Test.** `TestWorkApartLeavesWholeSides`, "a prune against a backup".
