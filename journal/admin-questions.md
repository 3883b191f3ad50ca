# A question costs what its answer costs

## The problem

`status` fetched and verified every log that had ever had an eviction, and listed every device from three hubs, to print six numbers. Every command listed the ledger's directory once for
each hub. A list asked every hub about each row, 32 rows at a time. An audit held every log, every row and the whole file in memory.

The figures are from `lockbox-lab census`. Each circle has four or five members and two evictions, the ledger has an entry for each circle, and no device is online. Commands had 8 threads and hubs 2.
**The machine had 32 cores and a load of 80 to 430 from other work.** So times are upper bounds, CPU seconds compare better, and the builds were not timed alternately. A range is two or three runs, and any other figure one.

| | 40,000 users, 8 hubs: before | After | 150,000 users, 15 hubs: after |
|---|---|---|---|
| Open evictions | 100 | 100 | 1,500 |
| `status` | as below | | 1.4–2.5 s, 1.0 CPU s, 95 MiB |
| `status --json` | 44–47 s, 214 CPU s, 1,914 MiB | 1.1–1.6 s, 1.3 CPU s, 89 MiB | 2.4–3.5 s, 2.7 CPU s, 200 MiB |
| `evictions --open` | 42–49 s, 1,804 MiB | 0.8–1.3 s, 89 MiB | 1.7–2.2 s, 207 MiB |
| One `evict` | 0.8–1.8 s, 2.0 CPU s, 235 MiB | 0.5–0.8 s, 0.4 CPU s, 89 MiB | 0.5–0.7 s, 90 MiB |
| `/fleet`, first and second load | timed out at 30 s; 8.9 s | 1.1; 0.5 s | 1.0; 0.9 s |
| `/devices`, `/staff` | 3.7, 3.6 s | 0.4, 0.3 s | 0.8, 0.8 s |
| The console's peak | 2,226 MiB | 88 MiB | 149 MiB |
| `audit` | 61 s, 205 CPU s, 5,373 MiB | 95 s, 187 CPU s, 185 MiB | |
| `check-audit` | | 109 s, 69 MiB | |

Hashing the passphrase is 64 MiB of every command. The middle column is from before the page-only verification and the use of the ledger described below. In one more run the first `evict` took 10 s,
with 0.6 CPU s, just after 2 GB had been written; its fsync is the suspect.

400,000 users did not fit the disk. With a register of 400,000, 150,000 circles and 375 open evictions, `status` took 1.7–2.9 s and 152 MiB, `evictions --open` 173 MiB, and `evict` 1.1–1.3 s.
`/staff` took 346 MiB, since 250,000 people had then never started. **Extrapolated:** 40 hubs would each have the same share as these 15, so the rest of that size adds about 15 MiB of names.
An audit keeps about 150 bytes for each circle beside the register, which should come to about 450 MiB. A second is not shown for any command at that size.

## Counting each circle once

Hubs cannot just add up their shares: one may be dead, stale or refilling, and others hold circles that they do not keep.

| Option | Why not |
|---|---|
| Divide the sum by three, or count at the first keeper | Wrong, and silently, as soon as a keeper is stale. |
| A short row for each circle from each keeper | Exact, but an estimated 29 MB at 400,000. |
| Digests by the first bits of the id | Two hubs hold different circles of a bucket, so theirs never match. |
| **Digests by cell: circles with the same three keepers** | Chosen. |

Where the keepers of a cell agree, one counts it. All else goes through the old code, which lists from every holder and merges. That code also serves while a hub runs 0.2.1, and is the
recount with which a test compares every answer as hubs are stopped, emptied, cut off and given new sites. [The format page](../docs/formats/hub.md#counting-the-fleet) has the steps.

Hubs keep a summary for each circle, and pass over those for each question. Running counters would spare the pass, but presence, a handover and a new roster would each have to keep them right.

The first draft verified every open eviction. But where devices mostly sleep, thousands are always open. So `status` and the console verify only those that they show, and the digest had to grow to cover confirmations:
two keepers that each lack a different one agree that an eviction waits, when it is complete.

The test's failures were all in times that a dossier's digest leaves out: last contacts within ten minutes, and a confirmation that a device had signed twice. Hubs that are alike differ in those, as they did before.
One other, a contact a second apart on a page of devices, was not traced. The test now compares only while two recounts agree, and has not shown it since.

What it costs:

- A count is one keeper's word, where three listings were merged. To hide an open eviction or a request still takes all of a circle's keepers.
- `status` used to copy every eviction into the ledger by accident. At first it then copied only the open ones and about the latest 60, until there was [a feed](#a-feed-of-evictions).
- Distinct users need 8 bytes for each circle, since one user's circles are in unrelated cells.

## The ledger

Digests were the plan, and do not fit. The question is whether a hub has *at least* the ledger's entries, and a hub nearly always has more. But a running hub never loses a record that it keeps.
So it remembers how far into the ledger's index it has been served, and forgets that when it restarts. That is exactly when it may have lost something, and the directory is then listed, once.

The index takes no lock, because a stopped console would hold up an eviction. A stand-in used to be sent all the old entries of any absent keeper, which spends the admin's allowance just when a hub has died. It now gets them only if two keepers are away.

The register took 127 MiB at 400,000 users, mostly for a map of copies. It now points into the notices. Decoding its files side by side took `BenchmarkOpen` from 0.63 to 0.30 s.

## Lists

10,000 rows on 15 hubs, with 250 ms between **any** two machines, and one hub killed. Every row was accepted in every run.

| Build | Sites | Load | Seconds | CPU s |
|---|---|---|---|---|
| A row at a time, 32 at once | none | 150 | 620 | 114 |
| Batches of 250, 12 at once; only the new record is sent | none | 180 | 28 | 62 |
| The same | 3 | 220; 410 | 45; 63 | 70; 73 |
| Records that the ledger has are not verified again | 3 | 175 | 35 | 33 |
| 256 ledger writes at once, not 64 | 3 | 136 | 34 | 34 |
| Four times the submissions in flight (not kept) | 3 | 185 | 38 | 33 |

The goal of 20 s is missed on this machine. A profile put 73% of the CPU time in verifying old records, hence the fourth row, which helps only in circles that have had an eviction before.
More in flight gained nothing, so the round trips are not the limit. On six hubs, 8,000 rows meet `--admin-per-minute`, and took 38 s on loopback with none failed.

A stand-in used to be called after half a second without two answers. With sites that is every row, and it must verify the whole log. It is now called only if the keepers have gone quiet.

## Audits

A new layout, circle by circle, would stream with no temporary file, and break every program that reads reports. Spooling the sections keeps the layout, and lets the hubs that failed on the way still be named at the top.

## Checked on real processes

Six hubs, 14 circles and two admins, with and without the hub policy. `status`, `evictions --open`, `devices`, the console and the audit were compared with what had really been done, while hubs were killed, frozen, split,
emptied, restored, put back to 0.2.1 and given sites. Counts of users, circles and members, and the open evictions, were right each time, and each absence gave exit 3. The exception is the loss of every disk: a sleeping circle with no eviction
is then unknown until a member connects, and no listing says so. `check-audit` refused all of 341 altered reports, and passed those of 0.2.1. Three faults turned up:

- `--since` went by the logs alone, so it left out a laptop that was evicted earlier and unlocked since. Under a policy a hub now reads each evicted device's account for it.
- After one admin's list of 150, another's `status` copied 80, and a console's page uses the same code. The rest were in one ledger only. A console now copies all in the background. Having `status` do it would make a question cost the news, about 5 ms of CPU for each eviction.
- `refill` and `revoke` still held every log. They now take a page at a time, and `refill` fetches only what the ledger lacks.

| `refill`, 10,000 users, two runs | Before | After |
|---|---|---|
| The ledger has all | 4.9–5.4 s, 471–477 MiB | 1.8–2.0 s, 90–91 MiB |
| It is empty | 18–20 s, 455–461 MiB | 21 s, 122 MiB; 32 s in the first run, which cut the batches before it left out what was done |

## A feed of evictions

With 73 evictions that were complete before anyone looked, `status` copied 67, and a loss of the hubs took the rest. A hub now numbers each change of a circle's evictions, and the ledger remembers how far it has read.
That replaced the "latest few" in `Outline`, and the console's hourly pass. With no news it costs one round trip.

| Option | Result |
|---|---|
| A cursor by the evictions' dates | Not built. One that was signed offline arrives with an old date. |
| A cursor at the hub, like the bookmark | Not built. An admin's home that is restored from a backup would be taken to have what it has lost. |
| Numbers that outlast a restart | Not built. A restored hub would use them twice. |
| **Numbers for one run of the hub, with the cursor in the ledger** | Chosen. After a restart the hub's whole index is listed once, and only what the ledger lacks is fetched. |

A new admin's first `status` copies everything, as it did in 0.2.1. The tables above are from before this, and before the next section's round trip.

## Circles that the hubs have lost

Hubs know when they last lost their logs, and the register knows who was enrolled before that. So an answer about the whole fleet is partial while such a user has fewer circles than enrolments.
The first draft asked only whether the user had any circle, which missed a second one. Someone who never started looks the same as someone asleep, until their enrolment is ended.

Disks that were replaced in turn looked like the loss of all, unless an admin had run `refill` between. So a hub that has refilled from every other now takes over the age of their logs.

To a hub its first start looks like a loss, which would give exit 3 to anyone who enrols people before starting the hubs. So the founding admin's home notes when it first reached a hub, and takes hubs that old for new.
That is wrong if they had run and lost everything before it ever reached one.

One enrolment can found any number of circles, and nothing outside the hubs records how many. A second one stays unnoticed. The only remedy found is to call every answer partial for ever after a loss.

On real processes, a second admin still got exit 3 after an ordinary first start, since only the founder's home had the time. `admin add` now passes it on.
An admin who was added before the founder reached a hub gets exit 3 until the early enrolments are used or ended.

**Second reading: designs can fix both wrong answers, so they stayed open.**

- The count of circles is unknown only because an enrolment may found any number. If a new one could found just one, the register would bound the count. Hubs would have to agree on its first use, and `init --new-circle` would need a new enrolment.
  Short of that, the admin's home could note the most circles that it has seen for each user. That leaves only circles founded since it last looked.
- Exit 0 after a first start is a guess, and the admin knows the fact. Answer 3 until they say once that the hubs are new, and keep that in the register, where every admin has it. That would replace `first-met`.

**What was built.** The second design closes both. "Partial for ever" was the only complete remedy, and an admin's word takes out the "for ever".

| Option | Result |
|---|---|
| An enrolment founds one circle | Not built. Released enrolments found any number, so the hole would stay for all of today's users. |
| The admin's home notes the most circles seen | Not built. It misses those founded since it looked, and each home would answer differently. |
| Tell the hubs that their logs are old, by the call that `refill` uses | Not built. It needs no new notice, but after a true loss it would also silence the warnings of `evict` and `offboard`, and leave no record. |
| **Partial after any loss, until `admin hubs vouch`** | Chosen. Counts no longer read `first-met`, which ends the exit 3 that only some admins got. Only sign-on still does. |

The notice names the time of the loss as the hubs give it, so no clocks need agree. The cost is one command after a loss, and after a first start that follows an enrolment.
An admin who vouches too soon gets a low count with exit 0, but has been told what is unknown, and the register says who it was.

## Not done

- One user is still looked up on every hub, at once. Keepers for names would be a second replicated table, and one that is stale hides a circle from an offboarding.
- With every hub 250 ms away, `status` takes 3.8–4.2 s and one eviction 3.4–4.1 s. That is about fourteen round trips, three of them to connect.
- Under the hub policy, listing unsealed devices reads a file for each on three hubs. Nothing here was measured under that policy, or with devices coming and going, which sets more cells apart.
- `devices` and `evictions` with no user still hold the whole fleet.
