# Starting an old copy of a home locked the real one out

**Found by** the tester of the operator's tools.

**Cause.** The copy renewed its keys, and the hub's `deposit` overwrote the home's only piece.

**Fix.** A keeper keeps the pieces that a member's deposit displaces. A home whose pieces do not fit already sends its ticket, and is now answered with the piece of that generation, under the
checks of any release. A running home whose generation is not the keepers' deposits its own again. An eviction erases them all in the one write.

With two homes, the later generation may be the copy's. An allowance on the other would then have left the seal intact, so whatever breaks a seal now breaks every generation that is closed.

**Rejected.** Keeping a piece only if the depositor cannot show that it held it: a copy made under the policy can. Having the displaced home renew: two running copies would restart each other for ever.
Leaving it to `restore-shares`: an export of an old backup, and then a routine run, would lock the real home out.

**Test.** `TestACopyThatRenewsItsKeysDoesNotLockTheHomeOut`.

**Cost.** A share's file has a field more once a home has renewed. A hub that is taken back to 0.2.0 treats such a file as lost. A member's backup from before a renewal now opens, with the hubs and on their record.

The root key at first remade only the newest generation, which [locked the real home out when hubs changed](copy-then-new-hub-locks-home-out.md).
