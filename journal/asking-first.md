# Hearing of an eviction before meeting the thief

## The problem

A member that missed an eviction starts on the same LAN as the stolen laptop. It gave its hubs half a second, and then synced with
whoever was there. With the hubs silent for 0.6 s, as they are while Wi-Fi comes up, the thief got its new files. A refusal was
worse than silence: it ended the wait at once. And a laptop that woke went on using sessions from before its sleep, until a timer
noticed the gap.

## What was built

`internal/guard`, now called `clearance`, holds a device after it starts, wakes or is cut off. The core knows only a lease, `TalkFor`, which the guard renews
every few seconds. The lease is read on both clocks at both gates, so a device that wakes has lost it before any goroutine runs.

| Question | Choice | What was turned down, on paper |
|---|---|---|
| When do the five seconds start? | When it first meets a member. | At start-up. A laptop that is opened on a train and finds a network an hour later would have used them up. |
| Is any hub's answer enough? | Only that of one which has asked the keepers. | A welcome alone. An emptied hub welcomes the thief too. |
| Can a member answer for a hub? | With the hub's signature on the asker's nonce and on the log's heads. The asker must then hold those heads. | The member's word, since the member may be the thief. A signed time, since it can be replayed and needs clocks. |
| Does losing the hub hold a device? | No. It pings its members, and is held only if none answers in 2 s. | Holding it. Every save in the fleet would stall for 5 s whenever the hubs went down. |
| A connection to the hub that outlived a sleep | Counts for nothing. The device asks for a voucher over it. | Trusting it. What is in its buffers is as old as the sleep. |

## What it costs

With a hub in reach, the first sync waits for one handshake with it, and one round trip between hubs. With none, the first sync after a
start or a wake comes 5 s late. That is also so while two of a circle's three keepers are down.

## What it does not cover

A thief who keeps a member from every hub for five seconds still gets its files, as the promises say. So does one who stays in session
with a member while that loses its hub. Waiting for ever would stop a circle whenever its hubs are down.

[Coming back](coming-back.md) later halved the wait for a hub, and spared a sponsor and its newcomer.
