# Damage in the middle of a draft passed for a torn end

**Found by** the tester of the fixes to joining again.

**Symptom.** One flipped bit dropped two durable writes. The draft was deleted, and `export` exited 0.

**Cause.** Reading stopped at any record that did not open.

**Fix.** A state is synced before the next is begun, so a sound end after a bad record, with another record after it, proves damage. The last whole state is saved as before, but the draft stays, also through new keys, and is reported.

**Left.** The later writes are not applied. Damage to a record's length, to the last state, or to the end of the one before it still passes for a torn end. A restart before the draft is deleted may save a spare copy.

**Test.** `TestDamageIsToldFromATornEnd`.
