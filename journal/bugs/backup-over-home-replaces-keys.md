# A backup copied over a home replaced the keys to its later saves

**Found by** the testers of the later fixes, as a lead.

**Symptom.** A home joined again, or founded a new circle, and saved files that no other device had. A backup from before that was copied over it with `cp -a`. Nothing could read those files any more, nor the ignored files of that time.

**Cause.** `identity/keys` went back. The later index stayed, since the backup had no files of those names, but its only key was gone.

**Fix.** The index of a home that has had other keys holds a spare of the key that opens it, sealed as the keys are. So does that of the ignored files. `export`, `init` and `join` take the spares for earlier keys, and the later index comes back as any earlier tenure does. `join` also keeps the evictions that the later tenure knew of. Both tenures' versions of a file survive, one as a conflict copy.

**Not chosen.** Having `up` use the spare. It would give a new circle's files to the old one, which its user may have left because of a thief. `status` names the directory and the two commands.
Nor a full copy of the keys: it would have to follow every erasure and renewal, also those that 0.2.0 makes. A spare cannot sign, never changes, and goes with its index.

**Under the hub policy** there was at first no spare, since the local secret alone must open nothing. It is now guarded by the later tenure's share, which `export`, `init` and `join` fetch. So evicting that device seals it, and its files cannot leave the organisation by `init` or `join`.

**Left.** The later tenure's device stays a member until it is evicted.

**Cost.** One small write at the first start after a return, and one read at each later start.

**Test.** `TestBackupWithEarlierKeysCopiedOverAHomeLosesNoLaterSave`, `TestJoinAfterABackupKeepsTheEvictionsOfTheLaterTenure`, `TestASealedHomeHasNoSpareKey`, `TestUnderThePolicyABackupCopiedOverAHomeLosesNoLaterSave`.
`TestNoKeyThatWorksWasEverOnTheDiskWithoutTheShare` tried old keys with the hub in reach, which now gives a member's share for the spare, on its record. It tries them with no network.
