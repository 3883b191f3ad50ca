# How a depot empties

Testers found three things that a depot held with no way out: chunks of uploads that had stopped, replaced versions that the only other member did not want, and receipts that it had no room to record.
The options that lost were reasoned about, and not built.

## Replaced versions

| Option | |
|---|---|
| The collector refuses them | A thief's overwrite would have the depot drop the owner's last save, which no member has. |
| The hub drops skimmed parcels when it is full | The same, since a thief can fill it. |
| The collector fetches them | Chosen. The depot's promise stands, and the device then keeps or drops them by its own rules for history, which spare what an undo needs. |

It costs a cache the download of versions that it may soon drop. The first try fetched all of them, and failed `TestACacheLetsTheDepotDropNothingThatAThiefHasReplaced`:
a version larger than the whole cache is safer in the depot. It now stays there until a quarter of the quota is used. A personal hub has no quota, so there it stays.

## Loose chunks

A shorter timer would break resuming over short wakings. Dropping the oldest first would let a file that is too large eat its own start, and never be refused.
So chunks belong to an upload, and lose their room only to another, once theirs has brought nothing for 30 s. A disk frees packs minutes later,
so there the bulk lane also stops half a reserve sooner, or 256 MiB if that is less.

## Receipts

Refusing to record them on a short disk would keep the depot full. So room is set aside when a parcel is taken: for each recipient, 128 bytes and 66 for each recipient.
That is about 1 kB for three devices and 5 kB for eight.
