# What a device costs

Processors bound a fleet's setup, its dormant devices' return, and the tail of its load. The aim was to halve each device's CPU time in each phase. **That was not reached.**
In a tenth of the fleet, setup fell by 13%, the load by 7% and the return by 26%, and that includes other work of the same day. Most of the gain here is the lab's, and not the product's.

| A tenth on 8 machines, one run each | Setup | Load, 480 s | Return | Memory of a machine's 4,750 devices |
|---|---|---|---|---|
| 578d0561: ms of CPU for each device, least to most machine | 174–213 | 159–232 | 148–199 | 3.9–4.4 GB |
| With all below, and the changes to connections of that day | 162–175 | 164–185 | 120–134 | 7.6–8.1 GB |

## Where it goes

Each sample of the devices' processes is counted once, in the first row that fits. The figures are percentages, before and after.

| | Load | Return | Setup, after |
|---|---|---|---|
| The collector | 8.5, 2.6 | 12.8, 3.8 | 3.0 |
| Growing stacks | 2.1, 2.1 | 3.2, 4.9 | 3.8 |
| Syncs, and other calls on files | 6.0, 7.5 | 9.9, 12.7 | 16.8 |
| Calls on sockets | 8.6, 10.0 | 9.8, 9.5 | 10.3 |
| Key exchange and signatures | 4.4, 5.3 | 9.0, 12.9 | 16.6 |
| `Replica.Status`, without the parts that are now asked for alone | 7.7, 0.1 | 5.9, 0.9 | 0.3 |
| The scheduler | 18.4, 23.9 | 7.4, 6.7 | 7.2 |
| The rest of TLS and QUIC | 14.6, 14.2 | 15.0, 17.1 | 16.1 |
| All else | 29.7, 34.3 | 27.1, 31.4 | 25.9 |

No goroutine's work is over 8%. The lines with the most samples are first touches of cold memory, such as the lock of an uncontended mutex, because a process's thousand devices take turns in no order.

**The load is mostly idling.** With almost no saves, a device costs 26 ms in 100 s, which would be two thirds of the load. An awake one blocks or starts a goroutine about eight times a second.
Heartbeats to its hub, its standby hub and its depot are the largest part, the scheduler's own waking is 28%, and looking for absent members 12%.

**The slowest saves follow the crash.** When 950 devices of a machine start within a second, 7 of its 8 cores are busy for 12 s. I estimate 45 ms for each, the hub's share included.
`device.Start` is 7 ms of that. The rest is connections and catching up, in pieces of under 8% each.

**The limit** is an estimate. Setup's cryptography and its calls on files and sockets are 44% of 168 ms, so about 75 ms is the least with today's protocol and files. A half needs fewer handshakes, heartbeats and durable files, and not quicker code.

## Each change by itself

The workload is `three-regions` with its times divided by six and its rates doubled, at `--scale 0.001`: about 390 devices, on 4 cores of a shared virtual machine and a real disk.
The same build's setup took 111 to 174 ms from one run to the next, so the builds that are compared ran **at the same time**, on the same cores. Each cell has three seeds, in ms for each device.

| Build | Whose gain | Setup | Load | Return |
|---|---|---|---|---|
| 029c8c78 | | 176, 170, 196 | 53, 45, 54 | 67, 85, 96 |
| Packets in bundles (76cb666c) | Lab | 164, 155, 181 | 53, 46, 52 | 60, 82, 92 |
| The collector at 300 (a5ae964e) | Lab | 151, 133, 166 | 53, 47, 54 | 61, 79, 70 |
| `Standing` and `Exposure` (ea363936) | Product | 145, 131, 162 | 50, 47, 52 | 56, 79, 70 |
| Huge pages (7d94c6aa) | Lab | 133, 122, 150 | 47, 45, 47 | 54, 57, 62 |
| *Two at a time, from here:* f3e779a6 | | 120, 130, 139 | 60, 63, 60 | 53, 57, 47 |
| One sealer, fewer snapshots and syncs (4f466959) | Product | 117, 127, 137 | 60, 63, 59 | 51, 55, 45 |

Five at a time overload the cores, which hides the cost of waking, and moves work from the load into the return. The last row's three changes were not timed apart. No build was timed alone at ten times this size: the tenth above stands for that.

- **Bundles.** Each packet cost a system call at each end, and each burst a goroutine and a timer. One courier for each pair of processes now sends what falls due within a millisecond as one datagram. A packet can be that much later, and a real network's loss takes a whole bundle.
- **The collector.** A real device lets its heap grow by 48 MB between collections, and the lab's had about half a megabyte each. This nearly doubles the lab's memory, so take a figure for memory with `GOGC=100`.
- **Huge pages.** Go asks for none, and these machines give them only on request. A real device is too small to want them.
- **Status.** The watcher, the events and the reports to hubs each took all of it, up to ten times after a change. Each now takes a part, worked out afresh. I built no cache, since the status depends on the time and on a dozen parts that do not all signal.
- **One sealer for an epoch.** Each depot session made an encapsulation for every member. The format already lets a capsule serve a whole epoch.
- **Snapshots.** A greeting or a label brought one within 0.25 s, and now within 2 s. A device that is killed in between forgets that news, as it could before, and learns it again.
- **Hints.** Addresses, sites and events are synced, but their directory is not. After a power cut they can be a few seconds old.
- **The lab's polls** keep their connections (fd31b4da). They were 3.3% of the return's profile, and are 1.2%.

| For each device, counted | Setup | Load | Return |
|---|---|---|---|
| Syncs of files and directories | 98, then 83 | 16.6, then 15.3 | 28, then 22 |
| Snapshots | 3.4, then 2.2 | 1.2, then 1.0 | 3.0, then 1.7 |

## Wrong guesses

- **That the bug fixes since 0.4.0 had a cost to win back.** Side by side, 0.4.0 took 177, 111 and 129 ms in setup, and 578d0561 took 174, 111 and 131. The load was 94, 62, 64 against 92, 61, 65, and the return 113, 58, 59 against 99, 62, 62.
- **That `Status` at 8% would give 8%.** It gave 0 to 8%, and typically 2 or 3. Whoever next touches a cold device pays for the misses.
- **That syncs were much of the CPU.** They are 2 to 7%. Making a file costs more than syncing it.
- **That setup waited for its turns.** Of 327 s, 55 went on the hubs' sites and 40 on the slowest machine. In between, machines were 85% busy.

## Against 0.4.0, one device

Three runs of each in turn, on a quiet machine, with 4 cores and homes in memory.

    lockbox-lab bench save --scale 0.5; lockbox-lab bench idle --scale 0.33; lockbox-lab bench catch-up rewrap

| | 0.4.0 | fd31b4da |
|---|---|---|
| A save to synced, 300 ms apart, p50, ms | 1.93, 1.72, 1.92 | **2.13, 1.88, 2.11** |
| The same, 5 ms apart | 1.48, 1.68, 1.21 | 1.40, 1.23, 1.75 |
| Idle CPU, ms a minute; memory, MiB | 89, 68, 77; 45 | 87, 69, 84; 45 |
| Start to current, 200,000 files, s | 0.20, 0.21, 0.21 | 0.22, 0.20, 0.21 |
| Eviction to rewrapped, 20,000 files, s | 0.21, 0.19, 0.18 | **0.26, 0.22, 0.24** |
| CPU of all that, with its imports, s | 160, 142, 144 | **167, 161, 168** |

The three in bold are worse, and I did not find why. Profiles of the rewrap show no new work. Side by side on the same cores, the rows `catch-up`, `rewrap` and `small` take the same CPU to within 2%.

## Not built

| | Would save | Why not |
|---|---|---|
| A small table's rows inside its manifest | Half of the snapshots' 3 to 4% | It needs a new format. |
| Fewer syncs at a start that follows a clean stop | 8 syncs, under 1% | A home that was just copied has the mark of a clean stop, and may not be on the disk. |
| Asking one keeper for the policy at a join, and not three | Under 3% of setup | One hub could then hide a policy. |
| Slower heartbeats | Up to a third of idling | They bound how soon a dead hub is left, and an eviction seen. |
