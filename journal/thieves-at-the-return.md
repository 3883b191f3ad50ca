# Trying to get a file to an evicted device

[The faster return](coming-back.md), [the scheduler](../docs/architecture.md#a-save) and the new congestion control each touch the way to a thief. Someone who wrote none of them
read the query, the sponsor's leave and the hold, and then tried them with whole devices on a made-up clock (`internal/shell/device/thieves_test.go`).

| Attempt | Outcome |
|---|---|
| Two stale members return beside one thief or two, after a stop or a gap of 7 to 70 s. The hubs lack UDP, TCP or both, and a keeper may be frozen. The save is made before or after the return. 400 schedules. | One got the file. See below. None does now. |
| Evict in the middle of a 4 MiB save, on 5 Mbit/s with 5% lost, and count what follows on the wire | No queued frame, repair packet or retransmission. |
| Replay or forge a reply, or ask as the evicted key | By reading: nothing found. |

**The five seconds ran during the gap.** A device is held about three seconds after it is cut off. Its dead sessions were still listed at that moment, and
counted as having met a member. So a device that came back 8 s after the cut had 0.4 s left in which to hear from a hub. The wait now starts only when a member has been heard since the hold.

Two first results were faults of the test. A save after a start waits for catching up, so a sleep timed from it overran the five seconds. And the padded packets of the
session in which a thief is shown its removal looked like data.

Still open to a thief, as the threat model says: a device that reaches no hub for five seconds after it meets a member. Those seconds go on if the network drops again meanwhile.
