# Following a directory

A company's directory knows who has left, and Lockbox did not. But directories make mistakes in bulk, as when a group is unassigned, and an offboarding cannot be undone.
So a deactivation does two things: a suspension at once, which destroys nothing, and an offboarding much later.

## Where a suspension lives

| Option | Verdict |
|---|---|
| A record in the circle's log | Devices of 0.2.1 could not read the log, and would stop hearing of evictions. Someone with no circle could not be suspended. |
| Erase the pieces, and restore them after a mistake | Each mistake would need the root key and the owner's phrase. |
| A list that the server pushes whole | Each leaver would resend it, and another admin's reinstatement would race with it. |
| **Notices in the register** | They merge by union, refill emptied hubs, and any admin can answer one. They are kept for ever. |

Only the last was built. Each user's suspensions are numbered, since with dates one fast clock makes a suspension that nobody can end.

A notice for each request would make a bulk mistake quadratic: each comparison of registers sends every id. Batching only requests that wait together does not help a directory that sends one at a time.
So after 100 requests the server at first answered from its own disk, and signed once a second. 120,000 deactivations then left about 1,000 files and 4.2 MB on each hub.
That [was withdrawn](names-and-people.md#a-flood), and the rate for deactivating them all, below, is of that design.

## What counts the grace

| Option | Verdict |
|---|---|
| The server's calendar | One jump offboards everyone who is waiting. |
| The hubs' calendars, by vote | They share a time server. |
| **The time for which the server has run** | It can only be slow. While the server is down the directory cannot take anything back, so that time should not count anyway. |

The price is that dates slip, and other admins cannot see the server's disk. So each turn carries its date and a revision, and the server corrects dates that are out by a tenth.

A reinstatement is confirmed by half of the hubs, and an offboarding first hears from more than half. With two equal sites, losing one therefore stops offboarding and not reinstating. The other way round would be unsafe for the user.

## At 120,000 users

Six hubs in three sites, the server and one circle ran as processes on one busy machine (32 cores, a load of 27 to 45). The other users were enrolled, and had no devices. It ran once.

| Step | Result |
|---|---|
| Creating them all, four at a time | 274 a second; median 13 ms, worst 228 ms |
| One deactivation, confirmed | Median 20 ms, worst of 30: 26 ms |
| With a site frozen | Median 19 ms, worst of 15: 2.0 s |
| With that site dead, as in all that follows | Median 22 ms, worst of 30: 33 ms |
| Deactivating them all | 272 a second; worst 180 ms |
| Offboarded, with a grace of 100 s | 20, and no more after a kill |
| Killing and starting the server | 2.2 s |
| `admin suspended`; `admin reinstate --since` | 1.4 s; 2.2 s for 119,981 |
| Memory at the end | 380 MB in the server, from 75; 110 MB in a hub, from 66 |

Each request rewrites one page of 128 people under one lock, which bounds the rate. A log would be faster, and would need compacting.

## Found on the way

- A home with an allowance gave the hubs 0.7 s, and then fell back on it. One silent keeper thus hid the others' word that the device was **evicted**. The refusal now wins.
- A device of 0.2.1 gives up its allowance only when it is told that it is removed. The choice was one wrong message or 90 days of unlocking, and it gets the message.
- A person can be renamed in the request that deactivates them. Suspending only the current `userName` would then miss their circle.
- A wrong guess: that dates need correcting only after a failed delivery. A test that restarted the server in between listed a fresh suspension as overdue. They are now checked as each grace begins.
- An ordinary offboarding past a key's limit files a request, which a second admin could approve after a reinstatement. The server spends the limit first, and waits.
- A running device is not locked. Hubs have no such power today, and a bulk mistake would unmount the whole company's folders.

`elimity-com/scim` was not used, since by default it refuses Entra's `"False"`, and a refusal of any attribute would lose a deactivation in the same request. The tests use `strongdm/scimsdk` as the client,
and requests written in the shapes of Okta's and Entra's. Neither service itself has been connected.
