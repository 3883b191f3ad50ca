# How keepers share parcels

Losing a site must lose nothing that was deposited a few seconds before. The [model](depot-model.md) has two keepers that merge.

## All three keepers hold everything

The plan was one more copy, in another site. But then a device's nearest keeper may be the one without, so every device would talk to all three,
and a release would have to find the copies. With three copies a device needs one connection, and a refill, a new keeper and a mended cut are all one act: offer every circle.
It costs half as much storage again, and twice the traffic between sites. Only this design was built.

A keeper collects as a member does, with the same listing and cursor, so there is no second protocol. A visit has a pooled connection to itself,
which needs no multiplexer and leaves fairness to TCP. An urgent one takes three round trips. [Trunks and offers](what-a-hub-costs.md#trunks-and-offers) have since replaced both.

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

## A large file crosses as it comes

Keepers collected parcels, and a parcel comes after its chunks. So when 30 GB was called deposited, none of it had left the first site. In the test, the other keepers had 0 of the first 4.8 MB. They now have all of it.

| Option | Result |
|---|---|
| Count a chunk as a change of the book | Not built. Every member would be sent a listing for each chunk. |
| List every loose chunk in each visit | Not built. That is quadratic, and keepers would hand abandoned chunks back to each other as each let them expire. |
| A queue of chunks for each other keeper | Not built. It grows for as long as that keeper is down. |
| **Number the chunks that members bring, and remember how far each keeper has got** | Chosen. It needs no new frame and nothing on disk, since whatever it misses goes with the parcel. |

An abandoned transfer now takes room at three keepers for its week, where it took one. A link between sites that is slower than the depositor's still falls behind.

## The scrub

It uses the code that serves a member, so damage is written off and asked for again in the same way. It goes by circle and not by pack, since only the books have the checksums.
That is one request to a bucket for each chunk, and was not measured at scale. Its place is kept on disk, or a hub that restarts weekly would never read the last circles.

## Health waits for the depot

`/healthz` said 200 once the logs were back. A test reproduced that with the only copy in a store that could not be read.

| Option | Result |
|---|---|
| Wait until the others owe no visits | What the manual told operators to do. A busy hub always owes some. |
| Pull every circle at each start | Not built. Most hold nothing, and each would cost two visits and an account in memory. |
| **Ask each hub once which circles it holds, and wait until those have come** | Chosen. The others push them anyway, so the hub pulls only when that stalls. |

A hub that stops in the middle of the refill is still awaited, unless another keeper has vouched for the circle. One that was never in reach is not, as with logs, or no hub could be healthy beside a dead one.

## When a listing is partial

A keeper that is silent may be dead, or cut off and taking deposits. Calling every listing partial meanwhile would keep `recover` from ever saying "nothing is left" while one hub is down. So a circle does without one keeper, and not without two.

- A keeper that was cut off from both others said that it had everything, during the cut and for 3.5 s after it in the test, until the hubs had met again. It now says partial until one has given all.
- A circle that was first used after one keeper had died stayed partial until that came back. But that keeper had said at the start that it held nothing of it, which now counts.
- If both others have restarted since it died, they cannot tell what it had, and the circle stays partial until it returns or is removed. A mark on disk that a depot once finished its refill could end that, and was not built.

The first draft believed a depot that is off when it named no circles. An older test caught that: it may still hold the only copy.

## Doing without a keeper

**Problem.** One flag stood for two facts: "wait, more is coming" and "something cannot be known". `recover` read both as "try again", which never ended if a keeper stayed down
after the others had restarted, or the list had changed. And where the flag was left off to avoid that, two keepers said nothing of a third that was cut off and taking deposits.

| Option | Result |
|---|---|
| A mark on disk that a depot once finished its refill | Not built. A restored disk has the mark too, a new keeper has none, and the silent keeper may have taken more since. |
| Partial whenever a keeper is silent | Not built. `recover` would fail through every outage, and no lost parcel would be given up meanwhile. |
| **A second flag, *short*: only keepers that are out of reach are unaccounted for** | Chosen. `recover` takes what is there and exits 0. It and `sync` say that a hub could not be asked. |

Success is safe to report since nothing rests on it: when that hub returns with more, `status` names it. What does delete, giving up a parcel that nobody mends, still goes by *partial*.
The cost is that a keeper which is cut off, or two emptied ones beside a dead one, now give exit 0 and that sentence, where they gave a failure. A keeper counts as silent after 4 to 4.5 s, and until then no listing is short.

A wrong guess: the first test restarted both survivors at once, and got "no depot is in reach" for ever. That is another rule. Neither can vouch for its *logs*, an eviction may be on the dead hub alone, and so both refuse.
The rule stays, and `recover` now gives it as the reason. The endless "try again" needs them to restart in turn, so that the logs are vouched for and an idle circle's book is not.

Another: the first fix did without one keeper only, since seed 9302 of the outside check was thought to be this case. It failed again. Its trace shows that the lost site had *two* of the keepers,
and that the third, which had everything, counted as cut off. The rule is now simpler: "try again" is said only while a keeper in reach has yet to hand over.

## Damage at the only hub

A device gives up a keeper that does not supply a parcel. The shell took that for a hub with an unreadable bucket, and only deposited there for 20 s, so `recover` said "no depot is in reach".
That keeper now goes to the end of the round, and `recover` asks again on the next session, which lists the parcel as damaged. Telling the replica that it has one keeper would not have covered three of which two are down.
A loss also made the listing partial until the next connection, though there was nobody to wait for.
