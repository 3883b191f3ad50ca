# One flipped bit erased the evictions that followed it

**Symptom.** Found by the tester of known limits. A bit flipped in the only hub's entry about one user, and another user's eviction was gone.

**Cause.** A segment was read up to its first bad entry.

**Fix.** The hub looks at each later byte for a whole entry. Two things came with that. A record has bytes that a device chose, which could spell an entry, and stored entries are taken without checking signatures; so those found after damage
are checked. And if the bad entry is the circle's own first, its eviction is whole but has no parents. Such records are kept, through snapshots too, and count as soon as anyone brings the parents.

**Test.** `TestAFlippedBitLosesOneEntryAtMost` and `TestDamageToOtherEntriesLosesNoEviction`. `TestWhatFollowsDamageIsNotTakenOnTrust` guards the fix itself.

**Left.** If the bit is in the eviction's own entry on the only hub, it comes back only from a device or an admin who has seen it.
