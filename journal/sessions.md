# One session for each pair, and finding dead links

## Problem

Both devices of a pair dial, since either may be the one behind a NAT, and after a heal they do so at
the same moment. A second connection from a peer can mean two things: a crossed dial, which should be
dropped, or a peer that restarted or moved, whose old connection is dead and will not say so for 20 s.
The acceptor must tell which without a timeout.

## Options

These were weighed on paper. Only the last was built.

| Rule | Why not |
|---|---|
| Only the lower key dials | Fails whenever the higher key is the one behind a NAT. |
| The newest connection wins | In a crossing each end sees a different one as newest, and both die. |
| The lower key's connection wins | A higher key that restarts is refused until its dead session times out. |
| A random id for each run, plus the rule above | Handles a restart, but not a peer that moved or woke without restarting. |
| The lower key picks, and the other waits for its word | Correct, but costs half of all dials a round trip. |
| **A dialler greets only if it needs the connection** | Chosen. |

The dialler is the one who knows whether it still has a session, so its greeting carries that
knowledge, and the acceptor can replace at once. Key order is needed only while the acceptor's own
greeting is unanswered, and a counter catches a crossed greeting that comes late. The first frame
arrives 2.5 round trips after the dial starts, which is TCP's and TLS's own cost.

`TestSimultaneousDialsLoseNoWorkingSession` slides two dials past each other in 49 steps on a fake
clock. At every step exactly one session ever delivers a frame.

## Healing in 6 s while doing almost nothing

A silent partition gives no signal when it ends, so without a hub someone has to keep knocking.

- **TCP cannot be left to it.** Its retries double, so an old connection stays quiet after a heal for up
  to as long as the outage lasted. Declaring a link dead quickly would need frequent heartbeats on every
  idle link. Instead there are two thresholds: at about 12 s of silence a second connection is tried beside the
  first, and only at 20 s is the peer called offline. Heartbeats can then be 8 s apart.
- **A dial cannot be left to it either**, for the same reason. A new round starts every 3 s, while the
  last may run on for 5 s to connect and 10 s to shake hands, so slow links still get through.
- **Three seconds for ever is too much** when many devices are off for days. After ten minutes the pace
  drops to 30 s. A device that comes back dials by itself, so only a longer silent partition pays, and it
  still heals within the promised minute. With a hub there is more to go on: see [the mass return](mass-return.md).

`TestSilentPartition` (build tag `long`) forks a circle of real processes for three minutes. In twelve
runs, half with hubs, they agreed 51 to 303 ms after the heal. That is far under the 3 s pace, probably
because several pairs are knocking and the kernel repeats each knock. The fake-clock test, where a dial
begun during the cut never connects, holds the 6 s. On paper the worst case is a cut of just over 6 s:
too short to be suspected, and TCP's next try comes about 6.4 s after it.

## What idling costs

A Go process pays a few hundred microseconds just to wake on a timer, so wake-ups are the cost. One
timer for each device drives all heartbeats and the check for a sleep. At first it ran every 2 s and also
polled the machine's addresses, which is one portable call. Now it runs every 4 s, and Linux gives notice
of a new address by netlink, which is also quicker.

CPU of a whole idle process in a circle of four, in ms a minute. Both versions ran at the same time on a
heavily loaded machine.

| | 2 s and polling | 4 s and netlink |
|---|---|---|
| Listening on one address | 41 | 34 |
| On all addresses, with mDNS | 48 | 37 |
| The same, with a member lately gone | 70 | 58 |

## What a socket may still send

A device says that it has seen an eviction only when nothing older can leave, so every socket is given
a linger time of 0 as soon as it becomes a session. Otherwise a killed process would leave its kernel
sending old data while the restarted device reports the eviction seen.

The price is that a plain close can destroy the last frames, and those are the ones that tell a removed
device why it is turned away. So a close in good order sends `close_notify` and keeps reading until the
peer hangs up (`TestRefusedPeerGetsTheLastFrames`).
