# Who gets a save first

[one-scheduler.md](one-scheduler.md) has since replaced the rules that are chosen here.

## The problem

A save is synced when any one peer has it. Sending it to all at once finds the quickest peer for free, but the copies share the author's uplink. At 100 Mbit/s a 450 kB file takes 36 ms alone and 108 ms beside two more copies, and files of about that size set the p99.

## Options

**All at once** (`333c93c`).

**The quickest first, then the rest.** The others get their turn when the first acknowledges, or when it is overdue: twice its usual lag, plus the size at 8 MiB/s. Saves of up to 16 KiB still go to all at once, since their copies take a millisecond.

**The quickest first, and the rest fetch from it.** This would spare the author's uplink altogether. It was not built: peers would get one device's saves by two routes, and a cut link could then leave a later small file without an earlier one, which breaks git.

## Measured

Both builds ran `office-day.json` at the same time on one busy machine, so they met the same noise. All six checks passed in each.

| | All at once | Quickest first | Floor |
|---|---|---|---|
| Synced p50 | 26.7 ms | 26.8 ms | 20.5 ms |
| Synced p99 | 123.7 ms | 77.0 ms | 54.6 ms |
| Readable p99 | 125.3 ms | 159.3 ms | |

It is a real trade: the last member sees a large save 34 ms later. Synced is the number that matters, and readable stays well inside its 250 ms, so the quickest goes first.

## What the slow saves waited for

`office-day` stayed at 1.32 times its floor. We listed every save in its tail beside the device's earlier ones. A busy machine's stalls hid the causes, so we also ran whole
devices over the packet link on a made-up clock (`internal/device/far_test.go`), where work takes no time. A save by itself was within 4% of its floor there. These were not.

**Copies of the save before.** Once the first peer answered, all the others were sent to at once, each at the path's whole rate. That filled the router, and the next save queued behind it.

| Option | |
|---|---|
| The replica sends copies one at a time | A new save still shares the link with one, and transfers are not covered. Not built. |
| Copies pause while a save is out | The queue that they have built is still there. Not built. |
| One window for all paths | Their round trips differ. Not built. |
| **One timetable for the uplink** | Chosen. Each path books a millisecond's bytes at a time, and a save books all of its own at once. A path that is alone ignores it. |

These are ms to synced among five devices, at 20 ms and 100 Mbit/s on the made-up clock. Each is the range over 12 delays after the earlier save, leaving out those at which that one is still on its way to the first peer.

| Earlier save | Next | Floor | Before | With the timetable (5ec7ba2) |
|---|---|---|---|---|
| 450 kB | 1 kB | 20 | 20 to 64 | 20 to 25 |
| | 50 kB | 24 | 24 to 70 | 24 to 37 |
| | 400 kB | 52 | 54 to 142 | 54 to 73 |
| 3 MB | 1 kB | 20 | 20 to 70 | 20 to 29 |
| | 50 kB | 24 | 25 to 83 | 25 to 36 |
| | 400 kB | 52 | 92 to 223 | 62 to 90 |

Over 4,000 saves with the office's sizes, p99 went from 1.08 times the floor to 1.05, and p99.9 from 1.29 to 1.08. At home's speeds p99 stayed at 1.25.

**A large file saved again.** A push brings up to 1 MiB of what the old version lacks, so that a small edit needs no second round trip. When all of a large file had changed, that MiB
went to every peer at once, on the urgent lane, and bought nothing. Now a change goes along whole or not at all.

**A busy loop.** The made-up clock never advanced while a large file was fetched from an author that had yet to report it. The receiver was sweeping its fetches without a pause, and on a
real clock that had only cost a core.

**The two devices.** A save was sealed, then framed, then sent, then stored. This is 1 MiB at 10 ms and 500 Mbit/s, in ms from the `PUT`, from traces of real processes.

| | First byte leaves | Last arrives | Stored | Synced to disk | Author told |
|---|---|---|---|---|---|
| One frame | 3.7 | 27.8 | 29.3 | 30.8 | 36.3 |
| Chunks sent as they are sealed, two to a frame (248fc26) | 0.5 | 25.4 | 25.8 | 26.9 | 32.5 |
| With no devices | 0 | 22.8 | | | 27.8 |

What is left is a gap of a millisecond while the first block is read and cut, the peer's fsync, and the link's own timers.

**Sessions on TCP.** When a machine is too busy to answer pings, a distant pair settles on TCP, and a review moves it 30 s later. The review's one ping could be lost, so it is now repeated.
TCP cannot tell that a peer has vanished, so such a save waited for twice the peer's lag. In the lab's first seconds a few took 670 ms. The two whose logs we read had a TCP session each, and we infer a lag
left over from setup. No more than 50 ms of it is now believed. A few tiny saves also took 390 and 670 ms then, which that does not explain.

**None of this showed in `office-day` itself.** On idle machines of 8 cores, three seeds gave 1.35, 1.27 and 1.30 times the floor (c5f0fd4). The build before these changes (b45ddb7) then gave 1.26, 1.51 and 1.27
on the same machines. In each pair the worse run was the one whose generator was later, at 3.6 to 5.6 ms against 1.7 to 3.1 at p99, so the machine's noise is larger than the gain. *Readable* p99 was 158 to 162 ms against 142 to 163,
so copies that take turns may have cost it 15 ms.

The sum for a save at the p99, 430 kB with a floor of 54.4 ms, is 2.2 ms of padding and headers, and the 5 ms that even the median save is over its floor: the two devices, the read before it, and the lab's timers.
That is 1.13. Each further 0.14% of saves that stall for any reason adds a millisecond, so the rest is about 1% of all saves. We have traced those only on a busy machine, where most coincided with its stalls.

**Left alone.** A small save that follows a large one within its sending time waits for it, because a device's changes show in order. A path's first large save has a window of 256 KiB, small
packets and repair shards, and takes 3 to 6 ms more.

## A frozen peer

A peer's expected lag is the greater of its usual lag and the age of its oldest timed push. A frozen peer therefore loses first place after one save, with no detector. That one save waits for the hedge.
