# A home that has caught up still fails `export` (open)

**Found by** the tester of the last fixes for stores and `put`. It came with [7c451e06](one-start-hides-lost-newest-segment.md), and 0.2.0 does not have it.

**Symptom.** A device is killed, and loses a newest segment that has only marks. It starts beside a member, `sync` and `verify` pass, and it has every file. `export` writes them but exits 1,
and advises running `up` near a member, which does not help. `join` says that changes are lost, and none is: 4 of 4 runs.

**Cause.** `N.missed` counts until there is a later segment, and this catch-up writes none.

**Why it is open.** Nothing says what the lost segment had. Catching up proves only that the device has what the members have, and a segment with unsynced saves would look the same.
So ending the warning there, or undoing 7c451e06, would hide a real loss, which is worse than a false alarm. No fix was tried. One needs a record, outside the segment, of whether it had headers.

**Way out.** The warning ends once the device stores a change.

**Test.** `test/known/testdata/caught-up-home-fails-export.py` is expected to fail.

**Closed** by [the root record](../root-record.md). Go tests have replaced the script.
