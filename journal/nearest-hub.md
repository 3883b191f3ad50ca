# The nearest hub

A device used its circle's first keeper, wherever that was. Two devices in Sydney, 10 ms apart, relayed through Europe.

These runs have real processes in network namespaces, with one hub each in Sydney, the US (160 ms) and Europe (250 ms). The machine's 32 cores had a load of 60 to 120.
Times are ms to synced. Each row adds one change to the one above, unless it says otherwise.

| | Relayed 66 kB, median | On waking, direct | On waking, relayed | Relayed, 0.2 s after Sydney's hub is cut off |
|---|---|---|---|---|
| Before | 513–515 | 193–215 | 2,872–4,136 | 3,807–5,343 |
| The nearest site, and promises | 34 | 42–52 | 401–409 | 3,666, 5,061 |
| No lead for direct dials after a relayed session; a detour | 32 | 40–50 | 179, 186, 1,816 | 2,706, 2,707 |
| A spare stream in place of the detour | 33, 37, 45 | 36–81 | 174–239 | 1,401–1,446 |
| That, without promises | 35 | 191–595 | 344–541 | 1,408, 1,532 |
| Goal | 40 | 100 | 400 | 1,500 |

The 45 came in a run where the direct save took 35 and not its usual 21 to 27. If the hub is killed instead, the last column is 478 to 962, and was about 3,000.

## Choosing

A device times a TCP connection to each site. That also works through a proxy and where UDP is blocked, and costs the hub no handshake. Among sites that are about as near, and within a site, the circle's order
decides. So a circle's devices meet at one hub, and 600 clients divided 297 to 303 between two. Taking the single quickest hub would have sent a whole office to one.
A move needs a margin and a second measurement.

## Promises

The nearest keeper still had to ask another before it vouched for a log, and all the others are far away: 160 of the 191 ms.

| Option | Why not |
|---|---|
| Two keepers in the home region | That is the lockout again. |
| Trust the 4 s lease that hubs already had | A hub that is cut off would vouch for seconds after an eviction was accepted. |
| **A read lease that writes wait for** | Chosen. A hub promises to acknowledge no record until the other keeper has it, or 1.2 s have passed. |

An acknowledgement now costs a round trip to the furthest keeper, and once up to 1.2 s when one is lost. Members hear before that wait. Unlocks always ask.
At first only a submission waited. But a listing calls an eviction accepted once two hubs show it, so listings must wait too.
Making all of them wait took the p99 below to 3.7 s, since each eviction begins with one. Now only those wait that show an open eviction.
A promise was also broken when a new list took the other hub off a circle's keepers: it was sent no fence, and vouched for a second more. So a hub waits out all promises after a change of list, as after a start.

## Evictions past a frozen hub

A device needs 3.3 s to miss its hub. Quicker beats would cost every idle device, and a datagram from another hub would not pass a NAT. So it keeps a watch on a keeper in the next site, which doubles the hubs' connections.
With six hubs, 600 clients and the admin in Sydney, and 200 evictions in the 6 s after the fault, from the admin's call to the last member:

| p99 of each run | No sites | Sites |
|---|---|---|
| One Sydney hub frozen | 2.88 s | 0.78, 0.80, 0.82 s |
| Both cut off | 4.59 s | 1.27, 0.88, 0.91 s |

In 42 further rounds on six real hubs, one keeper stayed in reach, and the others and their links were killed, frozen or cut one way at random. The member that was awake had each eviction within 2.4 s of the command's end.
In 15 of them another member woke from a sleep of over 13 s beside the thief, and took nothing from it. An unannounced pause of about 6 s is no sleep: the session outlives it, and in 3 of 9 rounds the thief's save came before the eviction did. That is [since mended](pauses.md).

## A relay that is lost

The kernel shows a stall after about 0.75 s. The detour (7e8c3bea, removed in cc77ec3e) then dialled through the second site without waiting to attach there. That took 960 ms for the stream and 320 each for the
handshake, the greeting and the save, so no quicker detection could have reached the goal. A spare has the first two done. It costs the hub two idle streams a pair, at 110 kB each.
A gap of 0.75 s on the device's own network also moves the session abroad, for about ten seconds.

The one waking save of 1,816 ms has the length of a way through the US. Reading the code gave a likely cause: a device that had been stopped blamed its hub for the silence, and skipped it. It no longer does, and none has been seen since.

## Missed

- Only Linux reports a stall, and a frozen hub's kernel goes on acknowledging. In those cases the spare is taken only once the device has missed its hub. That was not measured.
- A pair that wakes while its site is lost has no spare: 2.4 to 2.6 s, against 2.8 to 4.5 before.
