# A save among many parcels

## The problem

While the other members are off, each save is a parcel with one copy, and those are never merged. A month's absence is 26,000 of them.
A save cost 1.8 ms of CPU at first and 7.2 ms at 12,000, all of the rise under the replica's lock. A profile of the last 2,000 saves:

| Where | Share | What it went through |
|---|---|---|
| `Listing.Copies` | 45% | Every parcel, to find none |
| `Listing.Apply` | 8% | Every parcel, for those that had gone |
| `Listing.Drafts` | 7% | Every parcel, to find none |
| `DepotSession.tend` | 6% | Every parcel, five times |

By reading, a dozen more places went through them all: for each `status`, each note of a member, each edit of a large file, and each parcel that went.
The limit is the cost of the first save, since nothing about the earlier parcels has changed.

## Options

Only the last two were built.

| Design | Trouble |
|---|---|
| Merge parcels that have one copy too | A withdrawal would then take the only copy, so it changes what a depot promises. Parcels of other members would stay as many. |
| Remember each answer until the listing changes | It changes with every save. |
| Count the parcels that bring each version, so that a union can give one back | A map entry for each version and member, where the sets take a bit. |
| A list for each class of parcel | Chosen. One function says which classes a parcel is in, and it is asked whenever the parcel or the log changes. |
| Keep the unions of each 128 parcels | Chosen. When a parcel goes, what waits for a member is summed from the blocks, and from the parcels of one block. |

A parcel leaves a list lazily. Deleting at once moves the whole list, and labels are read from its front.
Blocks leave a cost of one union for each 128 parcels whenever one goes: 200 for that month. A tree of them would remove it, and was not worth its code.

## Figures

These are ms of the device's CPU for one save of 40 bytes, until it is deposited. Old (578d0561) and new ran alternately, on a busy machine. The new program has the other work of those days too.

| Parcels waiting | Old | New |
|---|---|---|
| Up to 1,200 | 1.8, 1.5, 1.9 | 1.5, 1.6, 1.5 |
| About 12,000 | 6.7, 7.0, 8.1 | 1.6, 1.6, 1.5 |

With 12,000 waiting, `status` fell from 3.9 ms to 0.6 ms, in one run of each.

## Checks

The lists keep the listing's order, so behaviour is as it was: 314 of 315 schedules in ten scenes have the same digest. The other, seed 7132, gives
either of two digests with the old program too. `TestClassesAndBlocksAgreeWithTheirParcels` compares both with a walk, under random changes and an eviction.

A listing takes about 600 bytes more, and a parcel 16, by counting its fields.
