# A hub's work follows its share

All times are CPU time, on a machine whose 32 cores had a load of 120 to 220. A hub got between a quarter and three quarters of its core, and a device cost up to twice the 0.69 ms
that it had on a quieter machine. So the ratios mean more than the figures. Most are single runs.

## When another hub restarts

Any connection between hubs made both poll every attached device's keepers, and offer every piece of an unlock share. Now the two compare the homes that they both keep,
256 to a call, by one digest. With six hubs and 16 homes, a restart cost the other five 226 readings of files and 97 calls with the comparison switched off, and costs 41 and 5 with it. A test holds each hub to exactly its common homes.
Nothing was measured at 40 hubs. Each still lists its own file names once.

The asker names the homes, at 64 bytes each. A digest of a whole directory would be shorter, but the other hub would have to list its files for each asker, and both would need the same hub list.

The old sweep did two things by accident, which now have rules:

- A piece is made from two others over their holders' connection. When those two meet they agree, and the third still lacks its piece. So a failed offer is refused, and remembered.
- A hub learns that its disk was rolled back when another connects. All its pieces are then in doubt, so it still sweeps them all.

A failed offer was repeated only when a hub connected, or after an hour. But a stall of a few seconds fails an offer and breaks no link. That left an emptied hub without its piece in 1 of 160 random schedules
of cuts, freezes and restarts. Offers are now repeated, ever more seldom, and none of 600 schedules did so.

Homes that are at all unusual are attended to one by one, if the hub that connected is one of theirs. That includes a mended piece until its device has run.

## What a device costs

The goal was 3,000 devices a second on a core, or 333 µs each. **It is missed.** The mathematics of a full handshake alone took 415 µs here: X25519 177, ML-KEM 102, verifying 96 and signing 40.
`crypto/tls` repeats the key exchange when it resumes, so plain resumption could save only the last two. With P-256 for resumed handshakes, 110 are left.

`lockbox-lab swarm storm`, in µs a device:

| | 4,200 at once | 16,800 at once |
|---|---|---|
| Before: dropped after 2 s, to dial again | 960, 1,174, 1,412, 1,486, 1,631 | 2,912, each dropped 7 times |
| A line without goroutines, and a word to each every 2 s (9d9021a0) | | 1,717; with tickets 1,871 |
| The word after 2, 6, 14 and 30 s | 1,124, 1,314, 1,348 | 1,624, none dropped |
| That, with tickets | 714, 731, 860 | 1,043 |
| That, letting the heap double | 643, 650 | |

- The second row repeated the fault that it was to cure. The words took most of a starved core, the line outlasted their limit, and those dropped lost their tickets.
- The word is a TLS warning, so that a firewall sees nothing but TLS. Naming a time to return would cost a second connection, and a ticket.
- The last row takes a fifth more memory for good, so it was not kept.
- The rise that is left is about what the heartbeats of those already admitted cost: 15 µs a second each, in a storm that the busy machine stretched to 47 s.
- Of a resumed admission, the key exchange is 20%, the rest of TLS 27% and the session 19%. The collector, which overlaps those, is 23%.

With three sites and a depot, a device opens three connections, and the hubs some among themselves. For 3,000 devices the three hubs together spent 8.1 ms on each that started and 6.2 ms on each that woke,
and now spend 5.7 and 3.3. An idle one costs them 90 KiB and 60 µs a second. One connection costs 27 KiB. Carrying the depot on the attachment is the next thing to try.

### Why resuming is safe

A ticket says only which key its holder once proved. Membership is checked at every connection, so an evicted device is told of its eviction as before. Tickets never reach a disk, so a device that has
restarted or been locked pays in full once at each hub. Each is used once, because it could otherwise be followed from network to network.

A random ticket key would be lost in just the restart that causes a storm, so it is derived from the hub's key, and ends when that is replaced. A thief of that key could make tickets for that hub, and with a quantum computer read
recorded resumed sessions. So only attachments, watches and depot lanes may resume. That key can fetch all that they carry from the other keepers anyway.

## Admitted without the keepers' word

After all hubs restarted empty, 98% of a swarm were counted in `unsure_total`. Six hubs and 5,000 devices gave 76%. A log of 4,455 such verdicts, from a later run, showed that two thirds had waited the whole 2 s.
Most of the commonest others had left out a keeper that was not connected yet. An empty hub must verify a log for each circle, which brings a device to 4 to 7 ms, and its turn does not cover that. So hubs that are short of CPU answer each other late, and until one
has refilled, all three must answer. Such a device is not told that its log is checked until a later consultation succeeds.

| Share admitted so | Six hubs, 5,000 devices | Three hubs, 3,000 |
|---|---|---|
| Before | 76% | 49% |
| With the line | 63%, 5% | 0, 0, 34% |
| And a turn that lasts until the log is verified | 28% | 0, 1%, 0 |

The last was not kept (d68b659f, removed in f00fc79e). Its gain is within the noise, and a silent keeper would hold each such turn for half a second, just when devices flee to hubs that lack their logs.

## Not done

- History is still verified before a device is seated. Only a refill takes open evictions first.
- A turn lasts a round trip, so 64 of them admit at most 640 devices a second from 100 ms away (calculated).
- A real device tries a second depot after 2.5 s in line, which the lab's clients do not.
