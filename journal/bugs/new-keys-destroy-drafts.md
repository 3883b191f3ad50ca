# Joining again, or a new circle, destroyed the drafts

**Symptom.** Found by the tester of upgrades. A write to an open file had been durable for seconds when the device was killed or evicted.
After `join` or `init --new-circle` it was in no file, and its draft was gone.

**Cause.** Two mistakes met. Drafts were moved to a new key only after a renewal under the hub policy, and not after `join` or `init`. And a
first record that did not open was taken for a torn end, so the draft counted as empty and was removed.

**Fix.** Every start that has earlier keys moves the drafts, a record at a time and not in memory as before. If that fails, as on a full
disk, the device still starts, reads the drafts with the earlier key, and keeps that key. A draft that no key opens is kept. Reading the
code showed two more holes: an eviction left no draft of the last 2 s of writes, and none at all of a file that was only appended to. The
end of a mount now drafts whatever it could not save, and so does the keeper after a failed save.

**Test.** `TestDraftOutlastsJoiningAgain`, `TestDraftOutlastsANewCircle`, `TestEvictionLeavesADraftOfTheLatestWrites`,
`TestRekeyKeepsDraftsFromTheOldKey`.
