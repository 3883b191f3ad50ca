# How keepers share parcels

Losing a site must lose nothing that was deposited a few seconds before. The [model](depot-model.md) has two keepers that merge.

## All three keepers hold everything

The plan was one more copy, in another site. But then a device's nearest keeper may be the one without, so every device would talk to all three,
and a release would have to find the copies. With three copies a device needs one connection, and a refill, a new keeper and a mended cut are all one act: offer every circle.
It costs half as much storage again, and twice the traffic between sites. Only this design was built.

A keeper collects as a member does, with the same listing and cursor, so there is no second protocol. A visit has a pooled connection to itself,
which needs no multiplexer and leaves fairness to TCP. An urgent one takes three round trips.

## A keeper believes only signatures

At first a keeper was to pass on "this parcel has gone". One that lied could then have emptied the other two. So a release is a receipt that the member signs,
and each keeper works out for itself what may go. For the same reason the signed head has a hash of each slip. Otherwise a hub could spoil a slip,
and its member would refuse the parcel at every keeper.

## A hub that cannot ask

A hub that is cut off from both other keepers may have missed an eviction. Refusing would take the depot from a region just when it has no other.
So it serves, as a device would, if it has had its whole share in this run. One that has just started or thawed does not, since its home may be an old copy.

## What the lab found, and the hub's own tests did not

| Fault | Cause | Now |
|---|---|---|
| After a site was emptied, its members collected nothing, and four of five lost laptops took their work. | A bulk visit reads each frame into one buffer, and held parcels back for their chunks without copying them. The test refilled too few parcels for one to be overwritten. Checking stored bytes by CRC and not by signature had just turned "damaged" into "whole, but opens for nobody". | The parcel is copied. The depot in memory wipes each frame after use, so the simulator would show the next such fault. |
| `recover` at an emptied hub succeeded, and took nothing. | The hub waited 1.5 s for the other keepers, and then listed what it had as if that were all. | A listing says when it is partial, and `recover` then asks to be run again. |

Two more came from testing and reading. The S3 library reports any bare 404 as a missing object, so a broken proxy would have written off every pack that was read: a listing now confirms a loss.
And `admin hubs remove` waited for a hub's logs, but not for its parcels.

## Open

- A large file is passed on only once all of it is deposited, so 30 GB has one copy for as long as it takes between sites.
- No scrub reads packs. Rot is found when a member or keeper asks for those bytes.
- While one keeper stays down, a circle that neither of the others has yet heard about from it stays partial.
