# The depot's transport

Most saves travel by the depot, and that path had none of the tuning that members have. It ran on the kernel's TCP, and the lab gave TCP no loss or slow start, so nobody saw.

The figures are from `lockbox-lab bench path-depot-…`: real processes, three sites, 100 Mbit/s and 0.4% loss each way. Each pair is for round trips of 30 and 150 ms.
"After" is the range of three runs on a quiet machine. "Before" is one run of 9b1f5711 on a busy one, which matters little, since those times are the network's.

## The rows

| Row | Before | After | Floor | Goal | |
|---|---|---|---|---|---|
| 66 kB to deposited, median, ms | 110; 465 | 43–44; 163–165 | 35; 155 | 1.3 times | met |
| 1 MB, ms | 1,535; 8,215 | 132; 252–253 | 110; 230 | 1.3 times | met |
| 20 MB, s | 24.7; 80.9 | 1.91–1.93; 2.21–2.36 | 1.63; 1.75 | 1.3 times | met; 1.26 to 1.35 |
| Waking to the newest of 10 files, ms | 189; 774 | 118–120; 317–318 | 60; 300 | | |
| The same, waking or starting, in round trips, with 10 or 1,000 files | 4.9 to 31 | 1.7 to 2.1 | 2 | 3 | met |
| Waking to all of 1,000 files, s | 4.8; 15.3 | 0.59–0.61; 1.07–1.09 | 0.39; 0.63 | | |
| The same, waking or starting, in round trips | 40 to 87 | 3.4 to 4.8 | 2 | 4 | about met |
| Share of the link in wakings of 3 s, lid shut: up; down | 3%; 4% | 47–52%; 50–59% | 77% | 70% | missed |
| The same, killed | 0–3%; 0–3% | 26–30%; 50–53% | | 70% | missed |
| A hub is cut off, until another, while saving, s | 3.6; 3.8 | 0.78–0.80; 1.5–1.7 | | 1 | met; missed |
| The same, idle | 1.8; 3.4 | 2.0–3.0; 2.5–3.7 | | 1 | missed |
| A hub is killed, until another, s | 0.6; 1.2 | 0.6–0.9; 1.0–1.3 | | 1 | met; missed |
| A hub is cut off: the median of 40 saves, ms | 2,022; 2,513 | 126; 246–306 | 120; 240 | | |
| The worst of them, s | 6.0; 6.3 | 0.7–2.2; 1.3–2.8 | 0.12; 0.24 | 2 times | missed |

Round trips are the slope between the two paths. It is under 2 where the near path also waits for work that the far one hides.

## The lab

Its connections now meet loss and slow start by way of `wan.TCP`, a model of CUBIC that follows each packet. A TCP in user space would have been a large dependency for the little that
still uses TCP. The model takes 21 to 25 s and 88 to 108 s for 20 MB, where the kernel took 25 to 30 s and 81 to 99 s. It knows of no queue.

| `two-shores.json --scale 0.25`, one run each | There in 10 s | Deposited: p50, p90, p99, ms |
|---|---|---|
| The old lab | 97.6% | 60, 293, 3,382 |
| With loss on TCP | **84.7%** | 77, 479, 4,760 |
| With QUIC | 97.7% | 88, 322, 3,336 |
| With all that follows | 97.6% | 70, 292, 3,351 |
| The best without `recover`; the floor | 98.5% | 33, 135, 148 |

So the product has caught up with what the lab used to claim. The last 0.9 points, and the p99, have not moved, and I have not traced them save by save. Most of the slowest belong to the scene that loses laptops after work, or wait to read first.

## QUIC or BBR

BBR at both ends is ab4ee4a8, and the next commit removes it. My first try, a4e797fb, chose BBR before connecting. The benchmark's routes name CUBIC, which replaces that choice, so it measured CUBIC.

| Three runs each, in turn | BBR on TCP | QUIC |
|---|---|---|
| 66 kB, median, ms | 47–53; 216–237 | 43–44; 163–165 |
| 66 kB, worst of 11 | 104–117; 956–1,235 | 48–53; 167–173 |
| 1 MB, median | 145–153; 395–463 | 132; 252–253 |
| 1 MB, worst | 369–425; 966–1,302 | 134–139; 258–311 |
| 20 MB, median, s | 1.85–2.12; 2.55–2.70 | 1.91–1.93; 2.21–2.36 |
| Wakings of 3 s | 5 to 10%, in the one run that ended in time | 26 to 59% |
| The hub's CPU for 20 MB, with passing on, s | 0.5–0.7 | 1.9–2.0 |
| **A hub with one core and 16 users:** depositing 170 MB, s | 12.1–12.7 | 9.1–9.4 |
| A save there, median and p99, ms | 38; 414–451 | 43–45; 309–338 |
| Its CPU, depositing, ms a MB | 22 | 31–34 |
| Collecting, s | 3.3–3.8 | 3.5–3.9 |
| Its CPU, collecting, ms a MB | 5.7–7.7 | 15–16 |
| Its memory, MiB | 84–89 | 134–148 |

QUIC costs a busy hub 1.5 times the CPU to take a byte and 2 to 2.7 times to give it. One transfer alone costs three times, since its packets come singly. A hub's core is then good for about 500 Mbit/s out, and an idle connection takes about 52 KiB.
I kept it. Its worst small saves on the long path take a third of the time or less, and it has no second connection to dial. BBR also needs Linux and the right to choose it, on the laptop too.
A hub that is short of CPU refuses QUIC only while handshakes queue, and so does not move bulk to TCP. That would be the next step if CPU sets the bill.

The handshake of QUIC cannot wait in the hub's line, where evictions go first. So a hub with a queue refuses it, and the device waits on TCP.

## What each change gained

At 150 ms. The first three lines are single runs on a busy machine.

| Step | Waking to the newest of 10, ms | Starting to all of 1,000, ms | Wakings: lid up, down; killed up, down |
|---|---|---|---|
| Before | 774 | 9,071 | 3, 4; 3, 3% |
| QUIC, one connection, and the rate remembered at both ends | 664 | 4,297 | 37, 27; 1, 6% |
| The nearest site stored and asked first, and a fetch window for the path | 645 | 1,608 | 40, 48; 17, 30% |
| The same on the quiet machine | 616–622 | 1,274–1,352 | |
| The hello answered with parcels and chunks | 317–318 | 1,090–1,295 | 47–52, 50–59; 26–30, 50–53% |

The question about evictions went to the circle's first keeper, and not the nearest. That alone cost a far device a round trip before it could say hello.

I first meant to send parcels ahead of the listing, which needs no new frame. On a slow line the device would then have waited for its listing for longer than reads wait for a depot. So the listing goes first, and `Coming` says what follows.
The simulator then found that the two left the book together, so that a listing could follow an eviction.

## A late keeper

A keeper is late when no packet has been acknowledged for two round trips and 0.2 s, and none has come. That is a fact about its machine: one that is overloaded, or whose disk is slow, still acknowledges, and keeps its devices.
The next keeper is dialled while the call goes on, and its connection is used only if the first is silent still. So a stall of the Wi-Fi moves nobody.

Three guesses were wrong.

- *The control's own clock of silence will do.* QUIC writes off a small flight when it probes, which restarted that clock.
- *Unacknowledged is silent.* On a slow line the acknowledgements wait behind the download.
- *Then any packet is a sign of life.* With UDP dropped one way, or for large packets, some still come, and a transfer hung for 45 s and more. A device in use now has a full packet echoed each second, and otherwise tries the same keeper by TCP.

## A slow line

320 kB at 64 kbit/s with 8 s of buffer needs 40 s. It never arrived. QUIC alone took 112 to 116 s, since [the device reset its own transfer](bugs/throttled-line-never-deposits.md).

| Now | Up | Down |
|---|---|---|
| QUIC | 66–68 s | 56–59 s |
| TCP | 64 s | 52 s |

A new path's first flight of 256 KiB overflows that buffer, so the device sends 1.3 to 1.5 MB. The model takes each acknowledgement on so slow a line for a pause, and learns the rate late.

## What stands in the way

- **Wakings.** Three round trips pass before an upload's first chunk: the handshake, the listing, and asking which chunks the depot lacks. With half a trip in flight at the end and 6% for headers, that leaves 77%.
  The question about a large file is 80 kB on a stream with no repair, and took one to three trips. A dip to measure the path costs about 0.25 s. What waits behind a lost packet as the lid shuts is lost too.
  Asking in pieces, and a stream for each chunk, would each gain about 5 points (estimated). A killed device also forgets its upward rate, which is not stored.
- **1,000 files.** The headers come unasked, and up to 256 KiB of content. The rest comes a trip later, with a trip more for a loss in the last flight. At 30 ms the time is 1.55 times the floor, and I have not profiled the rest.
- **An idle device** hears its hub every 2 s, and waits 3.3 s. One second would take six times the heartbeats from every device, for the sake of those that are doing nothing. The lab's `hub killed`, for a whole site, is still 5.9 s.
- **The worst save as a hub is lost.** To notice takes two round trips and 0.2 s, and the next keeper then needs three of its own: a handshake, the listing and the deposit. That is 0.6 s and 1.2 s, or five times the floor.
  Twice the floor needs a second connection kept open, and each save sent to both. A keeper that has not served the circle since it started also waits up to 1.5 s for the lost one, which gives the worse runs.
- **The hub's own connection** is still TCP, and takes three round trips to move.

[A lost region](a-lost-region.md) has since changed three of these. With sites a move takes one round trip, `hub killed` is under a second for half, and a keeper does not wait for a lost one.
