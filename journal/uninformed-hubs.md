# What hubs may take when none knows who is revoked

When every hub has lost its disk, a revoked admin looks the same as one who serves. Yet an honest admin's ledger may hold the only copy of a stolen laptop's eviction.

| Option | Result |
|---|---|
| Obey every admin | A revoked one evicts. Releases up to 0.3.0 did this. |
| Refuse them all until the root key's home or a member calls | [Tried and undone](bugs/only-hub-refuses-second-admins-eviction.md): an accepted eviction stayed out. A member may also have missed the revocation. |
| Take records dated before the loss | Not built. The signer chooses the date. |
| Take what has a hub's receipt | Chosen. |

We had written that no fix was possible, since the hub sees the same in both histories. That holds for new evictions only. Hubs' keys outlast their disks, and they already signed receipts for admins with a role.

A hub is informed by the root key's home, or by a hub that is informed. Until then it refuses a record or notice that its sender signed, unless that has a receipt.
What another admin signed needs none, since a ledger gets that only from a hub. So the copies in a ledger need no file each.
Hubs send receipts again whenever a ledger is compared, which covers homes of 0.3.0. A refused entry holds up no other, and an open console keeps trying it.

## Costs

- After the loss of every disk, and in a new organisation, other admins' new evictions stay `pending` until the root key's home has reached a hub. If that home is lost for good too, they stay so, and only owners can evict.
- Four tests had other admins act on hubs that the root key's home had never reached. They now have it call first.
- An admin of 0.3.0 with no expiry has no receipts until they have reached an upgraded hub. If every disk is lost before that, their own evictions need another ledger, a member, or the root key's home.

## What is left

Two revoked keys and a changed program could bring each other's records. A root home restored from before the revocation informs a hub wrongly, and so does an emptied hub of 0.3.0.
