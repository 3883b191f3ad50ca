# Coming back in two round trips

## The problem

People save just as a laptop starts, wakes or finds a network. Over 44 ms and 60 Mbit/s, a 90 kB save then took 4.6 to 5.4 round
trips beyond its floor. One frozen hub made it 2.8 s, and a newcomer beside its sponsor, with no hub, waited 5 s. In `rough-day.json` 43 saves
waited over 3 s with no session, and 31 waited 0.3 to 0.7 s for a restarted device to finish catching up.

Counting showed three chains, each of which the save had to wait for:

| Chain | Before | Round trips | Now | Round trips |
|---|---|---|---|---|
| Leave to talk | TCP, TLS, `Attach`, and the hub asking the keepers | 4 | One datagram, and the hub asking the keepers | 2 |
| A session | Ping, QUIC, hellos | 3 | QUIC beside the ping, hellos | 2 |
| Catching up, after a start | After both: the peer's digests; then half a second for any member that is off | 5, or 500 ms more | A summary in the peer's first hello; no wait for members that the hub says are off | 2 |

The chains run side by side, so each had to come down to two before any gain showed in full. On a made-up clock
(`internal/shell/device/return_test.go`) the first save after a start is 2.05 round trips beyond its floor, with or without a frozen keeper.
With the datagram blocked and the other two changes in place it is 4.0, which is what the datagram gains by itself.

## Options for the first chain

| Option | Round trips | Verdict |
|---|---|---|
| The question in the TLS hello, so that the hub asks the keepers during the handshake | 3 | On paper. TCP's own round trip stays. |
| QUIC to hubs | 3 | On paper. A second transport on hubs for one round trip. |
| Through a member, as before | 5 | Kept, for a device that cannot reach a hub itself. |
| A signed voucher in the clear, by UDP | 2 | On paper. The circle's id would follow the device from network to network, and anyone who knew it could watch the log's heads. |
| **A query sealed to the hub's key, and signed by the device** | 2 | Chosen. It costs the device two X25519 operations and a signature. |
| The device asks all three keepers itself, and counts their answers as a hub does | 1 | Not built. The evidence is the same, and hubs would be spared the asking. But the rule is that a hub asks the keepers, and two round trips hide behind the session's two. It would gain one round trip at a start when the peer has news. |

The reply also carries the records that the device lacks, if they fit. So a returning device sees an eviction without any handshake.

All three keepers are asked at once only if a program is using the folder. Otherwise the first has half a second to itself, since a whole site
may be coming back. The same signal shortens the wait for a silent hub over TCP, from 2.5 s to three round trips. Doing that for every device would bring back
[the storm](hub-storms.md) that the long wait was added for.

## Why none of this gets a file to an evicted device

| Change | What a thief might try | Why it fails |
|---|---|---|
| The query | Forge a reply | Its key comes from an exchange with the hub's key, and the device's half is used once. |
| | Replay an old reply, or hold one back | It opens only for its own query. That counts for 3 s on both clocks, and not after a sleep, a move or a new hold. A device that is freed and then finds neither hub nor member is held again 2 s later. Together those are the five seconds. |
| | Be reached by one hub that is cut off from the rest | That hub's reply is not `checked`. |
| | Withhold records that did not fit | The device must hold every head that the reply names. |
| | Ask as the evicted key | Only members get a reply. |
| | Block it | Then the old ways apply, and the five seconds. |
| QUIC beside the ping | Connect sooner | A session carries only logs until it is cleared. The five seconds start one round trip earlier, when the device first meets a member, as they always did. |
| The summary | Claim to have nothing new | It counts only once file data may pass with that peer anyway, and only for whether a local read waits. A member could always lie in its report. |
| Sponsor and newcomer | Meet either of them while it is held | The leave is for one key. Other sessions stay held, and two stolen laptops are two other sessions. |
| | Steal the newcomer, and present the code again | The sponsor notes a join only when it signs one, not when it repeats a welcome. |
| | Steal one of the two after the join | The leave ends a minute after the join, 6 s after they meet, at a sleep or a move, and with the process. The newcomer has it in its first run only. Within that minute, a theft and an eviction that the other has not heard of do get files: that is the exception itself. |
| A relay that follows its dialler | | A new session, held or cleared like any other. |
| A better path | Answer pings quickly, to draw the session | The handshake there must prove the member's key. |

Outside an organisation the pair has no such leave. The wait there is half a second, and an early flow would end it for every other session too.

[Others then tried](thieves-at-the-return.md), and found one way that is not in this table.

## On real packets

These are round trips beyond the floor for 90 kB, over 44 ms and 60 Mbit/s, between processes on an 8-core virtual machine.

| Moment | Before | The query, and QUIC beside the ping | With the new congestion control and scheduler, and the fixes below |
|---|---|---|---|
| A start | 5.4 | 2.4 | 2.4 |
| A wake-up | 4.7 | 2.7 | 2.5 |
| A new address | 4.6 | 2.7 | 2.4 |
| From the end of a gap of 1, 6 and 15 s, in ms | 206, 465, 361 | 1,141, 244, 240 | 174, 219, 209 |
| A start with a frozen hub, and a save beside a newcomer, in ms | 2,765 and 5,064 | 146 and 56 | 146 and 55 |

The first column is from a busier machine. The 1,141 ms was not traced, and went with the new congestion control's quicker probes.

With everything of this release at f7f3cac, `rough-day.json` has a p99 of 246 ms, 1.7 times its floor's. Fifteen saves waited chiefly for a session. Eleven of those were made while
the only other device was still joining, and took up to 0.9 s, of which the half second below is the largest part.

What went wrong on the way:

- **A new address cost 4.4.** We blamed slow start, as the rate of the last network had just been forgotten. But a connection to the hub from before the move
  was under five seconds old, so it ended the hold, and with it the query. The sessions then waited for TCP. Such a connection no longer counts.
- **A receipt was ignored** until the peer's whole report had come, which cost a save that had waited one more round trip.
- **A handshake that was lost in the last 25 ms of a gap** was taken for delivered, because the next ping was answered.
- **A join took 3 s beside a sponsor with no hub**, since the newcomer had begun to ask the keepers for the unlock policy. If the sponsor is not under
  the hub policy, it now stops once no keeper has accepted a connection in half a second. We first had the sponsor say that it was cut off, but it takes
  three seconds to know that, and a join in that time failed in `corners.json`.

## A session that outlives a hold

A device that has been cut off for 3 to 5 s is held, which resets its sessions. We weighed pausing them instead. After the gap the voucher needs two
round trips whatever the session does, so a paused session would gain one round trip of three, and only if queries were sent every few
milliseconds into the gap. It would need a proof that nothing queued before the hold can still leave, which a reset gives for free. So the reset stays, and a
waiting save has the members pinged every 25 ms, not every 250. The same goes for a new address: QUIC can move only its dialling end, and a new
handshake takes no longer than the query that runs beside it.

## Reading while far behind

A laptop on 2 Mbit/s that had missed 20,000 files kept a read of an untouched local file waiting for 76 s. Two designs were weighed.

| Design | For | Against |
|---|---|---|
| The peer starts its answer with the set of the laptop's versions that are still current | One message for all reads | The laptop must know which versions an answer rests on: the file's name, content and attributes, every directory above it, and any rival for the name. It cannot confirm that a name is free. |
| **The laptop asks each peer what it has at that path, and compares digests** | Both ends run the ordinary lookup, so no rule of the folder is written twice | A round trip for each new path |

A path that differs, and any listing, waits as before.

## A save during another device's eviction

A link with wraps for the evicted key unconfirmed must be reset, and then takes two round trips to return. The slowest save of a stream was 4.3 round trips
beyond its floor. Dialling without a ping made it 3.1. It fell to 0.9 when the scheduler began to send a save to one member only, since the link to another
then has nothing to reset. With only two devices online the reset is still paid, and on the made-up clock one eviction in 40 cost 4.5 with three. We weighed waiting a round trip for the confirmation, which would make *seen*
wait on a peer, and resetting QUIC's streams in place, which leaves repair packets in a queue that the library cannot empty.

## A better path

A pair stayed on a 10 Mbit/s VPN after it came to share a LAN, and 20 MB took the VPN's time. It now takes 0.1 s. A pong needs half the session's round trip, less 3 ms,
to draw it, so two like paths do not take turns. A round trip says nothing of a policer, so TCP is given a real transfer for one tick, and only when the
congestion control has found a policer. Trying it under every long transfer would find a queue that throttles UDP too, but would cost each transfer on a lossy path 4 s of TCP.

## A frozen relay

A frozen hub's kernel acknowledges what it is sent, so the session looked alive for 12 s. Timing the answers to saves would mistake a slow far end for
a frozen hub, and replace sessions in the middle of transfers. But the device already watches one hub, by its beats. So a relayed session now moves
whenever its dialler comes to another hub, which keeps every relay on a hub that is watched. The save took 14.7 s, and now takes the
3.3 s at most that a hub may be quiet, and about ten round trips.

## Two machines with one key

A run that has ended never greets again, so two returns of an earlier run within a minute prove a clone. Counting connections would have accused
a laptop on bad Wi-Fi. We first meant to keep the first copy and refuse the other, but the other may be the owner's. They take turns of ten seconds.
