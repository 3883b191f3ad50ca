# An API for ticket systems, and serial numbers

## The problem

In a trial rollout, evicting took a person at a terminal who knew the user and the device's name. A ticket has a serial number, and the system that sends it retries, sometimes days later.

## What a token is

| Option | Outcome |
|---|---|
| A delegate of the server's key, with a count in the server | Drafted, never run, and dropped. Records would carry the server's name, and requests too, so a lone admin could not approve a token's request. The limit would be a second implementation, which each new token or server multiplies. |
| A key of its own, certified by the root key | Chosen. Hubs count it, the audit and even devices of 0.2.1 name it, and expiry and revocation exist already. No rule was added. |

The price is the root key at each new token, and a register, a ledger and connections for each in the server. Reads all use the server's own key, which can be an auditor's.

## Repeats

Evicting twice signs nothing, so the first guess was that nothing need be kept. But a laptop that is found joins again with the same id, and a leaver is hired again. A late retry would remove them.
Keeping answers under an `Idempotency-Key` leaves a crash between signing and saving. So the target is written first, with the eviction from which it last returned. With no key, whatever has returned is refused.
A held answer is kept too. Otherwise a retry an hour after a refusal would find the limit free, and evict.

## The description

A file written by hand would repeat the fields of some twenty structs that other work changes. One table gives the routes, the checks of their input and the description, whose schemas come from the structs.
The tests put every answer through kin-openapi, with no unknown field allowed. Its first run found two types under one name.

## Serial numbers

| Where | Outcome |
|---|---|
| In the circle's log | It would outlive the hubs. But members of 0.2.1 would refuse the record, and existing devices would have none. |
| In the condition, where the latest wins | A thief sheds the number with one report. |
| As claims beside the condition: the first three and the latest | Chosen |

The draft evicted by any number that a device had ever given. Retiring an old machine would then evict the new one to which its disk was copied. Now such a device is named, and not evicted.

Claims were first left out of the dossier's digest, so that hubs of 0.2.1 would compute the same one. After a rolling upgrade by hand, a lookup missed a device that another had just found.
The likely cause is that an old hub keeps a condition's stamp without its claims, so once upgraded it looks up to date for good. The digest now covers them, and three more such upgrades passed. The price is that hubs of both releases fetch such circles again at each comparison until all are upgraded.

Linux keeps the number for root. A copy made at installation would be cloned with a disk image, and a systemd credential reaches no user's service. So the packages open the file at each boot.
No real firmware has been read: the tests use made-up tables, Wine gave an empty number, and the macOS code is only compiled.

## Cost

The draft's index had whole ids, numbers and names as keys. An entry is now 16 bytes, and a hit is checked against the dossier.
For 120,000 users with three devices on one hub, that is 18 MB and 5.7 µs a lookup, against 1.8 µs for 1,000 (`BenchmarkLocate`).

`lockbox-lab census --hubs 3 --parts api`, medians of 11 in ms, each with a new TLS connection. The machine's load was 40 to 50 on 27 cores. The large fleet has the range of five runs.

| Request | 1,000 users | 40,000 on each hub, 120,000 enrolled | The same, a hub killed |
|---|---|---|---|
| A device by its number | 6 | 8 to 45 | 14 to 22 |
| A user's devices | 3 | 6 to 23 | 7 to 22 |
| Users by part of a name | 3 | 21 to 44 | 20 to 71 |
| Evict by number | 22 | 32 to 143 | 44 to 152 |

The slowest call took 0.5 s. The growth was first put down to listing the register's 1,900 files at each request, to see a revocation at once. Two of the five runs did without that, and could not be told from the others, so it stays.
With a hub frozen, an eviction by number took 4.3 s until the link was given up.

Much of the growth was the server's start: the timing began at once, while a new token's home fetched the register of 120,000, which takes 0.7 to 1.7 s.
The server's CPU time shows that where the clock could not. These are ms for each request, over three runs with 10,000 circles and 120,000 enrolled:

| Build | First lookups | First evictions | Later lookups | Later evictions |
|---|---|---|---|---|
| As above | 22 to 27 | 54 to 67 | 4 to 6 | 16 to 18 |
| Tokens' homes do not copy the fleet's evictions: kept | 13 to 14 | 58 to 87 | 4 to 5 | 15 to 20 |
| The register is also listed only if its directory's date has changed: dropped | 13 to 19 | 112 to 119 | 3 to 4 | 15 to 16 |
| That last build with 1,000 users, one run | 9 | 21 | 5 | 18 |

The census now waits for the register. With 20,000 circles a first lookup then took 6 to 11 ms, against 10 to 15 for 1,000 users, at a load of about 250.
The first evictions still took 207 to 803 ms against 67 to 83, and 51 to 189 on tmpfs. That is not explained.

## Used as a pilot would

Five runs had 48 devices under the hub policy and 32 tickets, each sent twice at once, while hubs were killed, frozen, emptied and restored, and the server killed and frozen.
In four, each device got one eviction, and two readers of the feed got every join and eviction once. In the fifth the server ended early, probably of a hang-up from the test's own shell, as it did in another.
The faults were in what comes after an answer:

| Fault | Fix |
|---|---|
| A repeat with no key was told to wait on a request that had just been refused. Later it asked again, and nothing stopped it once the limit was free. | A key's refused request is treated as a return is: it takes a new key. The register is read before a request is filed. |
| A request for someone hired again was marked approved and left undone, since it went through the rule for lists, which have no date. | A request has a date, so it may remove what was last removed before that. An answer's date bounds it, for a fast clock. |
| A key that found its work pending kept no target, and offboarded the person's next stay. | It keeps one. |
| After every hub was emptied, a sleeping laptop got 404, and the metrics left it out with no sign. | 503, and `records_lost`, until an admin vouches. |
| With a hub down, a repeat by name got 503. | It gets 200 if every device that could have admitted a namesake is connected to a hub that answers. Trusting a recent eviction by the same token was rejected: it would report success on a guess. |
| Two devices, stopped just after their eviction, ran on. The old image caught SIGTERM during its `execve`. | The signal is left to the kernel first. Aiming a signal at that moment did not reproduce it, so the test holds the `execve` with a lease on the program. |
