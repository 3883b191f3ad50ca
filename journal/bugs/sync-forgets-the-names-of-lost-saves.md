# A sync forgot the names of lost saves

**Symptom.** A rescue left 28 files behind, and said that `lockbox verify` would name them. The user ran `sync` first. That named five "and 23 more", and `verify` then found nothing.
The sync that a device makes before a sleep could use the list up too, with nobody to read its failure.

**Cause.** A device tells of lost saves once, by whichever of `sync` and `verify` comes first. The sync's message has room for five names.

**Fix.** The failure carries every path, the API gives them as `lost`, and the command prints them. The sync before a sleep leaves the list alone.
Having `sync` fail until a `verify` would also have kept the names, but scripts rely on the second sync passing.

**Tests.** `TestASyncNamesAllTheLostSavesThatItForgets` and `TestAQuietSyncLeavesLostSavesUntold` in `internal/replica`, and `TestSyncNamesEveryLostSave` in `test/e2e`.
