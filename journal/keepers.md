# Hubs after a blackout, and three keepers

## The problem

185,000 devices ran against 16 hubs. In a sweep of evictions every hub was killed, and came back with an empty disk. The first was
ready in 4 s and the last in 110 s. Members that had been cut off heard of an eviction over a minute after their heal, which breaks
a promise. And every hub held every log, so ten times the fleet would have needed 7.5 GiB on each.

## The cause

The guess was that each hub waits for two full rounds with every other, while devices keep filling the first. We ran `blackout.json`
on release 0.1.0 at a twentieth of its size, with 16 hubs, tiny folders and a profile, on a busy machine.

| Hubs | Ready after | Circles held by then, of 2,000 |
|---|---|---|
| The first five | 14 to 17 s | 0 to 2 |
| The next six | 20 to 27 s | 167 to 935 |
| The last five | 39 to 41 s | 1,975 |

So the guess was right. A hub that finishes its rounds before the devices come has nothing to copy. One that is a moment later chases
a growing store, and is ready only when it has verified the whole fleet. Of the hubs' 246 CPU seconds, 54 went on verifying logs.

The guess left out as much again. 60 s went on handshakes. A hub that was refilling shook hands with every device in order to refuse it,
and the hubs' handshakes with each other waited in the same queue.

## Two designs

Both ask about one circle when its device attaches, and copy the rest in the background. In the first (2f40e3b) every hub still holds
every log. In the second (5737745) three keepers do. They differ by some twenty lines, and by forgetting what a hub no longer keeps.

`lockbox-lab swarm` was written to compare them: real hub programs, and real clients without files. These runs had 40,000 circles,
126,000 devices online on six machines, 16 hubs of four cores, and a round trip of 30 ms. The two new columns are from one run of be59393,
with the difference patched in, and the first from an earlier one. All three had the new client. Figures for hubs are medians.

| | Release 0.1.0 | Every log, ready by circle | Three keepers |
|---|---|---|---|
| Memory | 1,151 MiB | 1,106 MiB | 434 MiB |
| Idle CPU, of a core | 21% | 11% | 11% |
| One emptied hub refilled | 27 s, 84 CPU s | not within 48 s, 86 CPU s | 9 s, 22 CPU s |
| Blackout: a hub's CPU | 114 s | 130 s | 56 s |
| Blackout: devices attached, p50 and p99 | 10.4 and 17.4 s | 10.1 and 14.9 s | 7.6 and 21.7 s |
| Blackout: missed evictions seen, p50 | 15.3 s | 5.4 s | 4.6 s |
| Blackout: devices taken without the keepers' word | | 7,175 | 49 |

Readiness by circle is what gets evictions out. Keepers are what makes it cheap, and without them the hubs were too busy verifying to
answer each other. The keepers' p99 of 21.7 s is one slow machine of devices: a process on each of the other five was done within 15 s, and the run before had 13.3 s.

The old hubs did far better here than in the fleet, because they all started within the same moment and most won the race.

## What keepers cost

We cut off a quarter of the hubs, a quarter of 10,000 circles and the admin for 30 s, in which 500 evictions were due.

| | Every log | Three keepers |
|---|---|---|
| Evictions that the admin could not make | 0 | 150 |
| The rest, of circles outside the site | seen after the heal | seen after the heal |

The 150 are the circles with no keeper and no device in the site: 39% times 75% of 500 is 147. The admin cannot sign on a log that is out
of reach, is told that the answer is partial, and has to try again. No member could have heard before the heal in either design, so what
is lost is the queueing. We took that for a hub whose size does not depend on the fleet's.

There are three smaller costs. While two of a circle's keepers are down, a device that wakes waits its five seconds. An admin's search for
a user goes to every hub. And the limit on a user's circles is now each hub's own.

## How hubs exchange logs now

Comparing digests every second cannot work once each pair of hubs shares a different set of circles, least of all while they disagree on
who is in reach. It would also be 159 calls a second on each of 160 hubs. So a hub lists its share once on each connection, and is sent all
news on that same connection. Listing costs about 90 bytes a circle. Forwarding what is new, which [we had ruled out](hubs-without-consensus.md)
at 240 messages among 16 hubs, is four among three.

A keeper could skip asking the others while its connections are up. We ask every time, which costs one round trip. A connection looks up
for seconds after a cut, and that is just when the answer matters.

## The storm was mostly waste

With keepers a hub still began three handshakes for each device that it ended with. Each row is one run, and the last two had twelve machines of devices.

| Change | Handshakes a hub, for 7,900 devices | Attached, p99 | From attached to seen, p99 |
|---|---|---|---|
| Keepers; a device that is shed queues again (b783d92) | 23,244 | 13.3 s | 2.7 s |
| More patience with the first hub; an admin's logs checked side by side (be59393) | 21,058 | 21.7 s | 2.8 s |
| No hello to a hub that the device is about to leave (145800d) | 9,311 | 9.4 s | 6.5 s |
| A head start for hubs and admins (376d1ad) | 8,196 | 8.7 s | 0.8 s |

We blamed impatience, and the second row shows that it was not that. A device that finds the hubs back drops the connection that told it
so, and starts again at its first hub. It had already sent its hello, and the hello is the dear half for the hub.

Mending that made evictions later. Devices now got in so fast that the admin and the other hubs, though first in their own queue, waited
for a core behind them at every step. Go has no priorities. So a hub that starts into a crowd keeps all but a hundred devices waiting for
1.5 s. That cost them nothing, as the hubs then work together from the first device on.

## The whole fleet

[Performance](figures-of-0.1.md#the-whole-fleet) has the figures of the last two runs. These are the verdicts, as first given.

| Run | Verdict |
|---|---|
| `blackout.json`, 376d1ad | *Honest* failed, with one violation. |
| `harrowgate.json`, 376d1ad | *Honest* failed, with four. |
| `blackout.json`, e0d6760 | All six checks passed. |
| `harrowgate.json`, 71ac591 | All six checks passed. |
| A fifth of `blackout.json`, 71ac591 | All six checks passed. |

All five violations were alike: a device had read bytes "that nobody had written". In each, two operations on one file were due at the same
instant on two machines, and the read was dated 0.2 to 0.8 ms before the write whose bytes it returned. Contents are never repeated, so the
write came first and the clocks differed. The lab allows clocks 100 ms, but this rule allowed nothing. It now allows that much between two
devices, and still nothing on one (e0d6760). Harrowgate's record then passed, and so did a later run. The rest of this section is about the first three runs.

*Agreed*, which had failed 132 times, held in all three runs. The hubs' return to attached went from 95 s to 11 s at p99. 124 of 123,018 devices were never
welcomed again; we take them for those evicted during the outage, and did not check.

Three things got worse than in [the last fleet](fleet.md), or missed their goals:

- **Seen, through the mass return,** has a p99 of 4.8 s, where it had 3.0 s and the goal is 1 s. The slowest cases are devices that came back with
  54,000 others. Those attached at about 12,000 a second. The same hubs took 126,000 clients
  without files in 9 s, logs and all, so we suspect the devices' shared cores. The transport and the core have both changed since, and we did not separate them from the hubs.
- **Saves in the second in which every hub dies** took up to 1.2 s. No save needs a hub. But 1,800 devices on each machine then redial and ping their members at once. We have no profile of it.
- **Saves just after the cut-off site returned** had a p99 of 3.0 s, against 0.93 s. The heal itself took 2.2 s to reach every machine. Those devices now also
  [wait for a hub](asking-first.md) before they sync.

[The second round](mass-return.md#the-second-round) takes those up.

## Runs that told us nothing

- The first run of the first design had an admin that spoke a later protocol than its hubs, and no eviction went through.
- The first run at ten times the fleet included the blackout. With 42,000 devices redialling on each machine, nine of thirty machines lost
  processes, and 71% of the devices that were left had not attached after a minute. The hubs shed nothing and used a third of their cores, so it measured the rig. A blackout at that size is still unmeasured.
- The admin's own timings of the second such run were not collected. In the first, whose machines were overloaded, the wait for *accepted* had a p99 of 1.4 s.

## What breaks next

1. **The list.** It holds 255 hubs, and every hub connects to every other. Idle CPU went from 11% to 18% of a core between 16 hubs and 160.
2. **The register** of enrolments is whole on every hub. Memory went from 434 to 620 MiB at ten times the fleet, and we expect that and the links to be why.
3. **Finding a user** asks every hub, so 10,000 evictions a minute are 27,000 calls a second from one admin. Users' names could have keepers too.
4. **A site with few of many hubs.** A device tries about three silent hubs a second, so finding one among 160 takes half a minute.
5. **Hubs that return far apart.** The first takes every device up to its limit, and they move on when their keepers come. We measured only hubs that return together.
