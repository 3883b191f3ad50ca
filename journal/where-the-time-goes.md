# Where the time goes

## The question

Before any speed work: when the fleet does its main job through its three faults, are the machines busy, is it a tail, or do they wait? `three-regions.json` at a tenth is 38,000 devices.
It collapsed at 1,600 devices a core, and one machine of 32 cores has not played more than 3% of it. So this asks 48 cores for the devices, and a machine for each of the eight hubs, so that their time can be told apart.

## The first table

This run had no UDP, [by a fault of the lab's](#after-the-trunks-and-quic), and its TCP met no loss.

This is **a tenth of the target, not the whole**, which cost 690 core-hours and did not settle when it was [last played](three-regions.md). It is one run, at a9b2c7ad: 12,000 circles and 38,027 devices, with
six machines of 8 cores for the devices, seven of 2 cores and one of 4 for the hubs. They are virtual AMD EPYC machines, whose traffic passes through a tunnel on their own cores.

    lockbox-lab run test/workloads/three-regions.json --scale 0.1 --hubs-apart --per-process 1000 --profile --hosts ... --shard N

The load is open loop, and lasts 480 s whatever the speed. Setup took 260 s, and settling 195 s more. So the limits are those of single requests. A save's is the lab's floor: one round trip, its bytes and one fsync.

| Phase | Count | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|---|
| Save to deposited | 88,676 | 31 ms for half, 96 ms for 99% | 72 ms | 775 ms | 14.1 s | 4 never |
| Save to synced, with a member in reach | 32,634 | 55 ms; 209 ms | 60 ms | 124 ms | 3.5 s | 22.6 s |
| Sitting down, to the file being there | 23,017 | Two round trips and the bytes: about 0.1 s, estimated | 0.81 s | 2.2 s | 6.8 s | 60 over 10 s |
| Eviction to seen, by members in reach | 1,002 | One and a half round trips through the hubs: about 0.3 s, estimated | none in reach | 0.60 s | 1.4 s | 1.9 s |
| Eviction to rewrapped, from a member's return | 1,002 | A dial and an fsync: about 0.3 s, estimated | 6.7 s | 15.6 s | 20.0 s | 24.0 s |
| A killed hub's device has another | 1,761 | The same | 6.5 s | 8.4 s | 9.4 s | 14.9 s |
| A device's final state is read, after the load | 38,027 | Not counted: the lab starts dormant devices in turns | 161 s | 220 s | | 229 s |

93.9% of saves were there, of a possible 94.2%. Each machine's `/proc` was read every 2 s. These are means over the machines, in percent of their cores:

| | Computing | In the kernel, with the network | Waiting for the disk | Taken by the host | Idle | Sent, Mbit/s | Written, MB/s |
|---|---|---|---|---|---|---|---|
| Devices, before the first fault | 13 | 13 | 1 | 7 | 66 | 47 | 4 |
| Devices, the whole load | 18 | 15 | 1 | 7 | 59 | 70 | 7 |
| Devices, settling | 41 | 29 | 5 | 7 | 18 | 204 | 19 |
| Hubs of 2 cores, before the first fault | 17 | 32 | 2 | 7 | 42 | 59 | 5 |
| The same, the whole load | 25 | 36 | 1 | 10 | 28 | 92 | 6 |
| The same, settling | 36 | 40 | 1 | 18 | 6 | 96 | 3 |

The six machines of devices were 31 to 35% busy, so none was a straggler. The hubs were 51 to 74% busy, and some task of theirs was waiting for a core for half of the load.

## What it says

- **The typical save waits for the network, and is near its limit:** 1.1 times to a member, and 2.3 times to a depot. The disks hardly count.
- **The tail is faults.** Before the first, the p99 of a synced save was 0.2 to 0.5 s in every 10 s. It was 9.3 s while the emptied hubs refilled, which took them 70 s, 11.6 s after the cut region returned, and 19.7 s as the crashed devices started.
  Of 2,490 saves that took over twice their floor, 1,812 were in circles that crashed. Most lost their time on the way or before the receipt, and 209 had no session.
  The four saves that were never deposited were on laptops that were then lost. The next slowest, at 288 s, were all of one device, and are not traced.
- **Evictions' and failovers' seconds are probably waiting, not work.** The devices' machines had room. The likely causes are fixed timers, such as a hub's silence and the pauses between dials. They were not traced.
- **Hubs are the first to fill.** With 210 saves a second over the whole fleet, the eight machines used about 10 cores. By one hub's profile, 23% of its time is system calls, 13% the lab's delay line, 10% handshakes, 8% other keepers' visits and 12% allocation.
  One machine had 19,169 files open, against a limit of 20,000 for a process.
- **Devices pay for idling.** In one process's profile, the scheduler has 23%, and `Replica.Status` 13%, mostly for two polls. The clients' operations, saves included, have 4%.

So the order is: fewer connections and system calls between hubs; shorter waits after a fault; the depot's round trips at a sitting; and then the polls.

## One check failed

*Same* failed for one circle of 12,000. Its three dormant devices started during the settling, at a load average of about 600. The lab stopped them 15 to 19 s later, before any had met the fourth, whose last three saves were deposited and not yet synced.
Two listed those files and could not read them, and the third did not list them. Nothing was lost: the author and the depot had all three.

By reading, the lab stopped them too soon. It holds a circle back while a save awaits its receipt, but counts those for each run of a device, and this author had crashed since. It does not ask whether a listed file's content is there.
That is not mended, and the run was not repeated.

## After the trunks and QUIC

Keepers now share four connections, and devices reach depots by QUIC. The first saves a hub CPU and the second costs it some. Do hubs still fill first, and has the tail after a fault shrunk?
Only the same run on machines of the same sizes can say. It is still a tenth of the target.

It was run twice, since a hub's profile of the first had no QUIC in it. **The lab dropped every datagram if `--hosts` had names and not addresses,** as the manual's example does, and said nothing.
So the first table above had no UDP either, and earlier runs across machines may not have had. That is mended. The accident gives a comparison of the two transports, in one run each, on different machines.
In both, TCP meets loss and slow start, which it did not in the first table.

| Half; 90%; 99%; last | Limit | No UDP, at beb51c84 | With UDP, at 5b11c907 |
|---|---|---|---|
| Save to deposited | 31 ms; 60; 96 | 115 ms; 1.2 s; 14 s; 19 never | 104 ms; 6.9 s; 51 s; 137 never |
| Save to synced, with a member in reach | 55 ms; 82; 209 | 70 ms; 257 ms; 2.4 s; 11 s | 67 ms; 216 ms; 5.9 s; 29 s |
| Sitting down, to the file being there | About 0.1 s | 1.0 s; 4.9 s; 283 over 10 s | 0.63 s; 2,932 over 10 s |
| Eviction to seen, by members in reach | About 0.3 s | none in reach; 0.52 s; 0.95 s; 1.2 s | none; 0.71 s; 1.4 s; 2.7 s |
| Eviction to rewrapped | About 0.3 s | 6.1 s; 18 s; 27 s; 30 s | 7.5 s; 23 s; 36 s; 48 s |
| A killed hub's device has another | The same | 6.9 s; 11 s; 13 s; 18 s | 16 s; 30 s; 37 s; 51 s |
| Setup; settling, after 480 s of load | | 300 s; 214 s | 308 s; 323 s |
| **Saves that were there** | 94.2% | **93.0%** | **82.2%** |
| Lost laptops that took work | 0 | 8.9% | 13.5% |
| The six checks | | All pass | All pass |

| Percent of cores, with no UDP; with it | Computing | In the kernel | Waiting for the disk | Taken by the host | Idle | Sent, Mbit/s |
|---|---|---|---|---|---|---|
| Devices, before the first fault | 13; 16 | 15; 17 | 1; 1 | 5; 4 | 67; 62 | 32; 39 |
| Devices, the whole load | 18; 25 | 17; 21 | 1; 1 | 5; 4 | 58; 49 | 47; 68 |
| Devices, settling | 37; 45 | 31; 33 | 6; 5 | 6; 4 | 20; 12 | 126; 123 |
| Hubs of 2 cores, before the first fault | 15; 21 | 30; 32 | 2; 2 | 5; 3 | 48; 43 | 34; 39 |
| The same, the whole load | 21; 27 | 33; 36 | 2; 2 | 8; 8 | 36; 28 | 58; 60 |
| The same, settling | 26; 29 | 41; 41 | 1; 1 | 11; 12 | 21; 16 | 48; 45 |

- **QUIC is better until a fault, and far worse after one.** Before the first, the p99 of a synced save was 0.2 to 0.4 s in most periods of 10 s, against 0.6 to 2.3 s with no UDP. But 12 points of saves were not there, against 1.2.
- **The surviving hubs were full.** While one region's three were down, the four others of 2 cores were 4 to 8% idle, and devices took 16 s to find one. The devices' machines were 45% idle then.
  That this is what cost the 12 points is likely, and not traced: the report lists only 20 of the misses. Five of the eight hubs' machines also dropped 10,000 to 99,000 datagrams for want of buffer.
- **What fills them,** by one hub's profile over the load: system calls 20%, allocation 12%, QUIC's connections 11% and their sending 5%, the lab's delay lines 12%, TLS handshakes 7%. Serving members' depots is only 7%.
  So connections cost more than deposits do. A device holds a TCP connection to its hub and a QUIC one to its depot, and makes both anew when it moves.
- **The trunks did what they were for.** With no UDP the hubs were 54% busy, against 61% in the first table, and the most files open on a machine fell from 19,169 to 14,383.
- **The last were last for a slower machine.** In the second run one of the six was 56% busy in the load and 87% in settling, against 42 to 46% and 75 to 81%.

So the next step is to make a move cheaper for a hub that is full: one connection for a device, or no QUIC handshake while the hub's budget is short. It now refuses them only while TCP handshakes queue.
Until then a hub needs more CPU to spare than these had, or no UDP.

## A tenth on one machine

A move no longer needs a handshake, and a sleeping device of the lab takes no processor. Does a tenth now pass every check on 32 cores and 64 GiB, and are its saves there after a region is lost?
The machine at hand is shared with other work, which made both the old and the new build collapse in small runs, so this needs one to itself.

It is one run at de4bc609, before rescues were on by default, on a virtual AMD EPYC. Its disk was too small for all, so **the hubs' homes were in memory, and their syncs were free.** The devices shared one disk.

    lockbox-lab run test/workloads/three-regions.json --scale 0.1 --per-process 1000 --hub-cores 4 --tidy --profile

| Half; 90%; 99%; last | 14 machines, at 5b11c907 | One machine |
|---|---|---|
| **Saves that were there,** of a possible 94.2% | 82.2% | **94.1%:** 4 of 23,017 were not |
| A killed hub's device has another | 16 s; 30; 37; 51 | 0.96 s; 1.1; 1.3; 1.4 |
| Sitting down, to the file being there | 0.63 s; 2,932 over 10 s | 0.30 s; 1.2; 3.1; 4 over 10 s |
| Save to deposited | 104 ms; 6.9 s; 51 s; 137 never | 58 ms; 276 ms; 10 s; 20 s |
| Save to synced | 67 ms; 216 ms; 5.9 s; 29 s | 66 ms; 242 ms; 11 s; 21 s |
| Eviction to seen, by members in reach | none; 0.71 s; 1.4; 2.7 | none; 0.29 s; 0.49; 1.2 |
| Eviction to rewrapped | 7.5 s; 23; 36; 48 | 29 s; 91; 94; 95 |
| Lost laptops that took work | 13.5% | 0.2% |
| Setup; settling | 308 s; 323 s | 689 s; 494 s |
| The six checks | All pass | ***Agreed* fails** |

The hubs had four cores each here and two there, with no tunnel, so the gain is not all the product's. [Runs at a hundredth](a-lost-region.md) compare like with like.

| Percent of the 32 cores | Computing | In the kernel | Waiting for the disk | Taken by the host | Idle |
|---|---|---|---|---|---|
| Setup | 37 | 23 | 24 | 13 | 2 |
| The load | 38 | 16 | 4 | 3 | 39 |
| The 20 s in which the crashed devices start | 67 | 19 | 14 | 0 | 0 |
| Settling | 51 | 22 | 23 | 4 | 0 |

In the load the devices took 13 cores and 703 KiB each. The hubs took 6 cores, and 9 at the most. At its lowest, in settling, 1.6 GiB of memory was free, with 16 GiB of hubs' homes in it.

**The limit is now the one disk.** A synced save's p99 was 0.2 to 1.1 s in 42 of the 48 periods of 10 s, and 19 s as the crashed devices started. Most slow saves waited for an fsync.

***Agreed* failed for the same reason, 356 times.** 5,833 sleepers woke as the load ended, and 48 s later 2,432 dormant devices started. Such a device reached a hub after 11 s, and was given its circle's eviction.
It then took 50 s to write that down: three copies of the log, one after another, each with a sync of the file and one of its directory, at about 8 s a sync. No hub or member was slow.

| Found | Done |
|---|---|
| An eviction waited for six syncs in turn. | The copies are written together, so it waits for two. |
| Meanwhile the device dialled its depots some 25 times, to hear that its log was old. | It waits until the log is written. |
| Snapshots of the index were 46% of the syncs after a small run's load. Each made five, of which one repeated the last. | Four. A device still writes three snapshots between its waking and its stop, which is the next thing to look at. |

### The second run

It was played at 12c25189, with those three changes, on another machine of the same size, with `--no-rescues` and `GOGC=80`. **It failed *agreed* in the same circles, and was worse throughout.** The other five checks passed.

| | First | Second |
|---|---|---|
| Saves that were there, of a possible 94.2% | 94.1% | **91.3%** |
| Save to deposited: half; 90%; 99% | 58 ms; 276 ms; 10 s | 89 ms; 9.8 s; 25 s, and 22 never |
| A killed hub's device has another: half; last | 0.96 s; 1.4 | 1.1 s; 2.9 |
| Eviction to seen by members in reach, p99 | 0.49 s | 6.6 s |
| Setup; settling | 689 s; 494 s | 972 s; 638 s |
| The load, in percent: computing; kernel; disk; host; idle | 38; 16; 4; 3; 39 | 42; 17; 8; 8; 24 |
| Settling, the same | 51; 22; 23; 4; 0 | 49; 20; 26; 6; 0 |

Two syncs in place of six were to take about 30 s off the minute. They took nothing off that can be seen here, so that was at most a part of the cause. In settling no core is idle, so a device also waits for a processor.
The 713 misses came 310 to 330 s into the load, and 272 of them because the reader had no hub. The host took more, the collector ran more often and the build had changed, and one run cannot tell those apart.
Setup was 38% idle, against 2%. That was probably [a slow change of hubs](bugs/a-change-of-hubs-takes-a-minute.md), which was found later.

### The third run

A dormant device waited for twelve syncs in turn before it held an eviction, and a slow disk got snapshots without a break. Both are [changed](bugs/a-slow-disk-delays-an-eviction.md).
Does a tenth now pass on one machine, and if not, how long is each sync of such a device? Only a machine of its own has the one disk that 38,000 devices share, so that is what this asks for.

**It passed all six checks.** It is one run, with the second run's command but Go's usual collector, on the code of d774bfb9 before that was rebased, and with a line of log for each sync of one circle in a hundred.
The hubs' homes were again in memory. Neither the check nor the lab's pace was changed.

| Phase | Count | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|---|
| Setup | 38,027 | About 80 s: an estimated ten syncs each, at this disk's 4,900 a second | | | | 753 s |
| Save to deposited | 88,677 | 31 ms for half, 96 ms for 99%: a round trip, the bytes and a sync | 62 ms | 430 ms | 12.8 s | 23.9 s |
| Save to synced, with a member in reach | 32,634 | 55 ms; 209 ms | 72 ms | 385 ms | 14.8 s | 24.0 s |
| Sitting down, to the file being there | 23,017 | About 0.1 s, estimated | 0.34 s | 1.2 s | 2.9 s | 15 over 10 s |
| A killed hub's device has another | 1,746 | About 0.3 s, estimated | 0.90 s | 1.1 s | 1.4 s | 1.8 s |
| Eviction to seen, by members in reach | 1,002 | The same | none in reach | 0.44 s | **2.4 s** | 3.8 s |
| Eviction to seen, from a member's return | 1,002 | The same | 9.2 s | 38 s | 44 s | 49 s |
| Eviction to rewrapped, likewise | 1,002 | The same | 18 s | 55 s | 64 s | 70 s |
| A dormant device has had its turn to start, after the load | 21,989 | About 30 s: an estimated five syncs for each of them and of 5,833 sleepers | 276 s | 410 s | 433 s | 440 s |
| A device's final state is read, after the load | 38,027 | Not counted | 429 s | 474 s | 480 s | 480 s |

94.10% of saves were there, of a possible 94.15%, which meets the goal of 0.2 points. Rewraps are inside their ten minutes. **The goal of 2 s for seeing an eviction is missed:** narrowly by members in reach, and far by those that return.

| Percent of the 32 cores | Computing | In the kernel | Waiting for the disk | Taken by the host | Idle | Sent, Mbit/s | Syncs a second | A wait for the disk, mean |
|---|---|---|---|---|---|---|---|---|
| Setup | 44 | 24 | 25 | 7 | 0 | 333 | 4,900 | 0.4 s |
| The load | 45 | 18 | 4 | 2 | 30 | 420 | 2,300 | Mostly 1 to 7 ms |
| The 20 s in which the crashed devices start | 66 | 22 | 9 | 1 | 3 | 643 | 4,900 | 1.7 s |
| The 48 s after the sleepers wake | 68 | 21 | 11 | 0 | 0 | 737 | 2,200 | 3 to 22 s, in one device's log |
| Settling, until 90% are read | 57 | 25 | 18 | 0 | 0 | 377 | 2,600 | 0.4 to 9 s |

- **The last to see an eviction were the first wave of dormant devices,** which start while the sleepers are still catching up. They took 28 s at the median and 42 s at worst, and every later wave 12 s at worst. So the check's minute has 11 s to spare.
  One of them, in circle 5, opened its store in 8 s, had the eviction 4 s later, and spent 18 s on the two syncs of its log. Those make new files. Its syncs of files that had not changed took 0.7 s.
- **The slowest saves were of devices that crashed.** A synced save's p99 was 23 s and 15 s in the two periods of 10 s in which they started, and at most 1.1 s in 39 of the 48.
- **Devices queue for the disk inside the kernel.** It was only 60% busy. In one look during setup, 1,900 of 2,600 blocked threads were held by Linux's throttling of writes, which was left as it came. The file system has no journal, so each sync writes its own inode and flushes.
- **Snapshots are still 42% of the syncs after the load,** in the 378 devices that were logged: two for each device, and one more as it stops. In the small run, where every sync is slow from the start, those before a stop fell from 343 to 66.
  Here a sleeper's last snapshot had been quick, and so was most of a start. The files of contacts and events are another 21%, and starts 16%. Those are what stands between settling and its limit, which it misses fifteenfold.
- **Memory is nearly out.** 1.6 GiB was left two minutes into settling, and one hub then said that its disk did not answer.

One pass after two failures, on three machines, does not show how much each change gave.

## The whole fleet

Do hubs hold the whole load across regions, and does it settle? The tenth took 37,000 CPU seconds, with 20 cores busy in its load, so the whole needs at least 200, and no one machine has them.
This asks for 42 machines of 6 cores. Each has a hub, since the tenth's eight had up to 10,200 files open each, and a process there may have 20,000.

**It was stopped half way through its setup, so the question is still open.** No load was played and nothing was judged. It ran at 324d3f58 on 254 cores, with the workload's regions given 18, 15 and 9 hubs.
Rescues were off: they fit the disks, but cost 23% more CPU in a small run, and the time allowed was 39 minutes.

    lockbox-lab run three-regions.json --per-process 1300 --hub-cores 4 --tidy --no-rescues --hosts ... --shard N

| Phase | Count | Limit | Half | 90% | Last |
|---|---|---|---|---|---|
| A device has joined its circle | 380,233 | 570 s for all: ten times the tenth's CPU, over 254 cores | About 590 s | Not reached | Stopped at 628 s, with 198,718 |
| The load; settling | | 480 s; 460 s, counted likewise | Not reached | | |

Devices joined at 668 a second in the second minute, 263 in the fifth and 192 in the tenth. At that last rate the load would have ended under four minutes before the time did, with settling still to come.

| Percent of the cores | Computing | In the kernel | Waiting for the disk | Taken by the host | Idle | Sent, Mbit/s in all | Written, MB/s in all |
|---|---|---|---|---|---|---|---|
| Setup | 44 | 39 | 1 | 9 | 7 | 3,150 | 840 |

**The machines were busy, all alike:** 84 to 94%. At the stop the devices had 115 cores, the hubs 36, and the tunnels between machines 51. The host took 22, and the kernel's own threads 12. No hub logged an error, and the fullest had 12,871 files open.

The slowing fits the cost of devices that are already set up. All but the dormant run until the load, which would be 160,000 at the end, and each of their heartbeats crosses a tunnel. That was not profiled.
It would also have met the lab's fault that is described below.
**The wrong guess** was that setup costs as much for each device on many machines as on one, as it had on 14 with far more cores to a device.

## A tenth with rescues

Every run so far had rescues off, and a new organisation has them on. Does a tenth pass with standbys and inventories? Their data does not fit the one machine, so this asks for eight of 8 cores, each with a hub.

It is one run at eb6ef7cb, with the hubs' homes on their machines' disks, and the hubs ahead of the devices for a processor. By the count of pieces in two sites, every circle had a standby.

    lockbox-lab run test/workloads/three-regions.json --scale 0.1 --per-process 1000 --hub-cores 4 --tidy --hosts ... --shard N

**It passed all six checks, but its evictions were not the workload's.** 964 of the 1,002 were refused at first, and made up to six minutes late, so few fell in the cut. The report did not say so: it gave itself away by having 98.9% of saves there, where the plan allows 94.2%.

That was the lab's fault. To spare a change of hubs for each site, 324d3f58 put the sites in the first hub list, which no command can do. An admin counts the loss of a whole site as one loss only after a change of hubs.
So once Europe's three hubs were emptied, it took no device's name until the other members had been heard from. A small run had 258 such refusals with rescues off, 259 with them on, and none with that commit taken back, as it now is.

| Phase | Count | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|---|
| Setup | 38,027 | Not counted | | | | 263 s |
| Save to deposited | 88,690 | 31 ms for half, 96 ms for 99%, as above | 61 ms | 184 ms | 2.5 s | 15.4 s |
| Save to synced, with a member in reach | 32,634 | 55 ms; 209 ms | 68 ms | 169 ms | 3.0 s | 15.1 s |
| Sitting down, to the file being there | 23,017 | About 0.1 s, estimated | 0.33 s | 1.2 s | 3.7 s | 12 over 10 s |
| A killed hub's device has another | 1,804 | About 0.3 s, estimated | 0.65 s | 0.75 s | 0.92 s | 1.0 s |
| A late eviction to seen, by members in reach | 1,002 | The same | 0.65 s | 2.1 s | **6.9 s** | 15 s |
| The same to rewrapped, from a member's return | 1,002 | The same | 2.0 s | 5.5 s | 14 s | 20 s |
| A dormant device has had its turn to start | 21,989 | About 10 s: 21 ms of CPU for each return, over 64 cores | 106 s | 160 s | 176 s | 182 s |
| A device's final state is read, after the load | 38,027 | Not counted | 168 s | 198 s | 202 s | 205 s |

| Percent of the 64 cores | Computing | In the kernel, with the network | Waiting for the disk | Taken by the host | Idle | Sent, Mbit/s in all | Written, MB/s in all |
|---|---|---|---|---|---|---|---|
| Setup | 39 | 33 | 4 | 5 | 19 | 1,200 | 307 |
| The load | 24 | 20 | 2 | 6 | 49 | 700 | 126 |
| Settling, until 90% are read | 43 | 31 | 3 | 3 | 21 | 850 | 176 |

- **With eight disks the machines compute, and hardly wait for a disk.** None was a straggler: each read its last device 198 to 205 s after the load.
- **The slowest saves were again at the crash,** with a p99 of 12.7 s in its first 10 s. In 42 of the 48 periods it was at most 1.1 s. The slowest evictions were not traced. 437 of them were made in the 20 s after the sleepers woke.
- **The hubs ended with 27 GB,** against 7 GB with rescues off, and the largest took 3.7 GiB of memory, against 1.8.

## What stands in the way

| Goal | State | Next |
|---|---|---|
| A tenth passes on one machine | Met once, with rescues off and the hubs' homes in memory | |
| The same with rescues on | Passed on eight machines, with late evictions | Play it again. Have the report count refused steps. |
| The whole fleet passes on 250 cores | **Not met.** The tenth above took 32 cores in its load and 49 in settling, with the tunnels and the host. | About 500 cores for half an hour, or a setup that stops each device until the load. |
| Evictions seen within 2 s at p99 | **Missed:** 2.4 s in reach, and 44 s in a mass return to one disk | Fewer new files after a waking: snapshots, contacts and events are 63% of the syncs. |
