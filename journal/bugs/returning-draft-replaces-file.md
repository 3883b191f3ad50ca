# An evicted device's unsaved writes replaced a file

**Found by** the tester of the operator's tools.

**Symptom.** A file was open and changed on a stolen laptop when it died. After the eviction and a new join, those bytes took the file's name on every device.

**Cause.** A draft outlasts new keys, and nothing said that it came from an earlier membership.

**Fix.** When a draft moves to the keys of a new membership, in a circle that has had other devices, it is marked as a rewrite. So it goes beside the file. A draft that could not be moved is treated so too.
A renewal, a new circle of one, and an ignored file are as before.

**Cost.** An honest update also comes back beside its file after a join, and must be moved over it. Two tests had required the opposite.

**Left.** A join that keeps the key moves no draft, and so marked none [at first](thiefs-draft-replaces-file-with-keep-key.md).

**Test.** `TestDraftOutlastsJoiningAgain`, `TestEvictionLeavesADraftOfTheLatestWrites`.
