# What a hub costs

At a tenth of the fleet, [hubs filled first](where-the-time-goes.md), and devices that were short of CPU never recovered. This page has each goal that was set for that, what was built, and how far it is from its limit.

Every machine here is a virtual AMD EPYC whose cores were shared. A signature's check took 80 µs and AES-GCM ran at 3 GB/s, so an idle server may need half of each CPU figure.
A range is of three runs, which for a deposit, an eviction and bulk were taken in turn with the old build's. The rest are single runs, and the limits are estimates.

| | 0.3.1 | Now | Goal | Limit | Shown by |
|---|---|---|---|---|---|
| Depot connections between two keepers | Up to 256 a route | 4 | 4 | | `TestTwoKeepersNeedFourConnections` |
| Until a second site has a small save | 0.3 to 0.5 s, at 90 to 150 ms | Half a round trip and a sync | The same | The same | `TestASmallSaveIsAtTheOtherKeepersInHalfARoundTrip` |
| CPU for a small deposit over all keepers, at 800 a second | 5.2 to 5.5 ms | 3.7 to 3.9 | 1 | 0.5 for six signatures, and 0.2 for each sync that is not shared | `BenchmarkKeepers/small` |
| The same in bursts of up to 4,000 a second | Not run | 1.6 | 1 | | The same, with `-keepers.rate 4000` |
| What loading a book adds, with 256 parcels; with 4,300 | 2.4 ms; 101 | 2.7; 55, and once 4.1; 67 | 3 in all | 0.1; 2, to read its file | `BenchmarkColdBook` |
| 1,400 devices on a core, stopped for 13 s: until saves are quick | Never | 33 to 40 s | 30 | About 29 | `BenchmarkStall` |
| An eviction at a hub whose one core is overloaded, median | 323 to 465 ms | 45 to 46 | | A few round trips on loopback | `BenchmarkOverload` |
| Bulk for each core, at a keeper that only receives | 0.18 to 0.35 GB/s | 0.36 to 0.41 | 0.6 | About 0.9 | `BenchmarkKeepers/bulk` |
| The same at the keeper that also passes it to two | 0.10 to 0.14 | 0.11 to 0.13 | 0.6 | About 0.25 | The same |
| Requests to a bucket for a large file | 11 for each MB | 1 for each 4 MB, and 1 for the parcel | 1 for each 4 MB | | `TestALargeFileIsReadFromTheStoreInRuns` |
| A scrub of the bucket | At each start, and up to daily | Weekly | Weekly | | `TestTheStoreIsScrubbedOnceAWeekHoweverOftenTheHubStarts` |
| An awake device in the lab, with 7 saves a second among 1,400 | 0.36 ms a second | 0.30, and 0.23 to 0.26 on another machine | 0.15 | Not worked out | `BenchmarkStall` |
| A sleeping device in the lab | Timers and dials run on | It begins no dial, and its other timers run on | Nothing | Nothing | No benchmark |
| Copies of large content | 3 | 3 | 2 | 2 whole ones | [Not built](#not-built) |
| A hub that has lost its home, but not its bucket | Copies everything again | The same | Small files in ten minutes | Reading its books | [Not built](#not-built) |

The cold book's "0.3.1" has today's ranking in it, and so has the eviction's.

## Trunks and offers

A deposit cost 3.7 visits, each with a connection to itself. Two things replace that (5effdae0).

A **trunk** carries many visits, each with its own credit, so a circle that waits for a bucket holds up no other. The visit itself is unchanged, and a keeper of 0.3.1 is visited as before.

An **offer** is a visit that is played in advance: the listing that the other keeper would get, and the parcel that it would ask for. It goes through the same `Collector`, so keepers still believe only signatures.

| Option | Why not |
|---|---|
| Forward the member's frames | Not built. The sender would have to know that the receiver had missed none, and receipts, mending and refills would each need a second path. |
| Replace visits altogether | Not built. An offer may fail for any reason, because a visit follows. Without that, every failure needs its own repair. |
| A multiplexing library | Not tried. An offer must pass the queued data of every line, and must be able to wait for company. |
| Visit for the relay after 20 s, as before | Not built. Most circles save seldom, so that is four visits for each save. The relay is now an offer with no parcel. |

The *receiver* knows how far it is level, and the sender only guesses. So a restart or an emptied disk at either end shows as a gap, and costs one visit.
A gap needs care: in a busy circle each visit ends behind the next offer, and the keepers would never get back to offers. `Level` therefore also keeps the span of offers that have overtaken a visit.

An offer leaves before it is durable at the sender. That is safe, since a parcel is signed, and a cursor from a lost moment belongs to a run that ends before it.

By itself this took a deposit from 4.7 to 3.2 ms, in single runs. **The goal of 1 ms is missed, and on this machine it is under the limit.** Of another keeper's 0.93 ms, signatures are 17%, syncs 20%, and going to sleep and waking most of another third.
The last two shrink as a hub fills, which is when its CPU matters.

**What failed.** Offers that came within 5 ms of a commit were left to the next, to share syncs. `TestARestoredHubServesNothingUntilItHasCaughtUp` then lost a save that had reached both other keepers. It was taken out before it was measured.

**What it costs.** Large files now cross on one TCP connection, where they had up to 32. With Linux's default buffers that is about 200 Mbit/s at 150 ms, by arithmetic, and less with loss. The manual says to raise them.
An eviction no longer resets the connection to another keeper, so a slip that was already queued arrives. That keeper refuses it, or erases it when it hears.

## A book that is not in memory

Loading allocated ten times the book's file, and now four. It still takes 10 to 15 µs a parcel, so 3 ms holds up to about 250 parcels, and rests on members' merging of parcels.
Of the time for 4,300, reading and checking the file's blocks is a third, joining them a seventh, replaying the records three tenths, and ranking and slips the rest. With no copy at all it would still take ten times the goal, so that needs a book which is used where it lies.
Each of three keepers may have to load it. Appending to a book without loading it was not built, since a deposit is judged by the rooms of all the others.

## One budget

Go runs what is ready in turn, so an eviction waited behind hundreds of deposits at each of its steps. Handshakes, small deposits, bulk and the relay now ask before each step (c474ca35). A goroutine that goes to the back of the
run queue lets in 4 ms of them at a time, in equal shares. All else asks nobody.

A semaphore of cores was not built. It would be held across disks and locks, and [had lost before](hub-storms.md) for handshakes. Here nothing is given back, so nothing can leak.

| One core, overloaded | Eviction, median and p99 | Deposits a second | Bulk, MB/s | Relayed | A save in a busy circle |
|---|---|---|---|---|---|
| No budget | 518 and 941 ms | 3,540 | 7 | 40 | 736 ms |
| A turn for each frame | 42 and 86 | 976 | 31 | 4 | 380 |
| **A turn of 0.5 ms or more** | 61 and 130 | 2,630 | 41 | 14 | 944 |

Those are single runs. In three more of the first and the last, the p99 went from 632–949 ms to 81–97. The price is in the shares: deposits fell from 5,200–6,400 a second to 3,900 and relaying from 76 MB/s to 21,
while bulk rose from 11 to 60. A save took 650–710 ms, against 410–490, and the core was 84% busy, against 97%.

A turn for each frame interleaved every connection's frames, so that none shared a write or a sync. A small save still waits its turn among all the busy connections: one that has been quiet could go first.

## Devices that are short of CPU

The plan was to stretch each deadline by the process's lateness. But the hub and the members have deadlines too, which a late device cannot stretch. So the queue has to stay short.

A device now goes once through its own run queue before it begins a connection (f2a6e9aa). If that takes 100 ms twice running, it waits for four times as long, and looks again. The hub has a lead over the depot, that over members, and those over spare connections.
What it will put up with grows as it waits, so a machine that is always busy still connects. Devices share no state, and an idle one pays a microsecond.

In `TestDevicesThatReturnTogetherOnOneCoreGetThrough`, 18 s of work would connect 100 devices. They do 18 to 41 s. With no gate, 96 have no hub after asking for nine minutes of it.

**The goal of 30 s is missed by 3 to 10.** 99% of devices had a member again after 36 to 37 s, and a hub after 40. Each device attaches about once, so little is thrown away any more: a return costs about 20 ms, and a third of the core goes on idling.
That is 29 s at the best. Handshakes are only 7% of it.

| Tried | Result |
|---|---|
| Fewer looks of an idle device at itself | Kept. The core went from 0.49 to 0.42 before the stall. The recovery was no quicker. |
| Holding spare connections and those looks until the lag is under 5 ms | Not kept. 1,004 devices had attached after 30 s, against 1,029. |
| Putting off the index's snapshot, which is 18% | Not built. The same job writes the root record, which must not wait. A waking and each new flow mark the index as changed, though often only the peer's nonce is new. That has to be stored, so the snapshot could only be put off. |

The gate sees the queue of its own process. It does nothing for many processes that share a core, where the kernel gives each its turn.

## Bulk and the bucket

Uploads were interleaved in a pack by the chunk, and keepers passed chunks on in the order of their hashes. Now a connection gathers 4 MiB before it writes, keepers list chunks as they lie, and a reader that wants
more than two chunks together is given the whole run (6346a3c6). A real device that read a film of 31 MB from a mock bucket, with one bad reply, cost 18 requests in all, where each chunk used to cost one.

| Option | Why not |
|---|---|
| Reserve 4 MiB of the pack for each upload | Not built. Slow uploads would hold packs open, or leave them half empty. |
| A pack for each upload | Not built. It takes a descriptor and a PUT for each. |

An upload under 17 Mbit/s makes shorter runs, and so does each beyond the 64th at once. A small save still costs two requests.
A run takes its 4 MiB only once it has 512 KiB. Before that, the inventories of 120 circles took a hub to 366 MiB of memory, and now to 91.

**A wrong guess** was that one write of 4 MiB is cheaper than 70 small ones. Another keeper fell from 0.34 to 0.20 GB/s a core: Linux took large pages for it, and clearing those was 45% of the time, probably because the host had taken them back.
Writes to the cache are now of 128 KiB. What nobody is about to read goes past the cache, which brought that keeper from 0.20 to 0.40 (c2e68f01).

**The first keeper gained nothing.** For each MB it decrypts once, encrypts twice, hashes, writes, reads twice and makes three trips through TCP, which is about 4 ms. It takes 8, and no part is over an eighth.
A trunk adds a copy at each end. So 0.6 GB/s needs the first keeper to send one copy and not two, and a quicker cipher than Go's. These figures are for TCP from the device.

## Not built

- **Two copies of large content.** An offer is the place to say "level without these chunks". The keeper that lacks them must then fetch through, and `Level` must not count it as a copy for `LastCopies`.
  Until then large content takes one and a half times the disk that it need, and twice the traffic between sites.
- **A hub that has lost its home, but not its bucket.** Books without their slips would have to go to the bucket. The slips would come from a visit that asks for no bytes.
  Until then a refill takes as long as the link needs for the whole depot. By arithmetic, the 25 TB of one of [24 hubs](../docs/hubs.md#how-many) take 56 hours at 1 Gbit/s. The other two keepers serve meanwhile.
- **Stopping a sleeper's timers in the lab.** Go cannot pause some goroutines' timers, so each of the product's would have to go through a clock that the lab gives it. What they cost has not been measured apart.
  Nor has an awake device's limit been worked out. In a tenth's profile, 16% of the devices' time is the scheduler and 7% `Replica.Status`, so the goal needs fewer wakings more than cheaper ones.
- **Gathering the register's files.** Each has one time at which its notices were first heard, and other processes read the directory with no lock. So it needs a new kind of file, and readers that list again when one has gone.
- **Scrubbing by pack.** Only the books have the checksums, so small saves are still read one at a time.
