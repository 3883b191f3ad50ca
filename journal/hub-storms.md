# A hub in a reconnect storm

When a hub dies, tens of thousands of devices arrive at the others together. Each costs 1.1 to 1.4 ms of CPU, so the storm lasts seconds
whatever is done. The question was how long it holds up the devices and admins that are connected already.

`BenchmarkHubs` starts 9,000 devices at once against a hub with one core, and times an admin's calls meanwhile
(`-hub.circles 3000 -hub.online 9000 -hub.cores 1 -hub.evictions 10`, two runs each, on a machine that was busy with other work).

| Design | Slowest call | All connected | Commit |
|---|---|---|---|
| 512 handshakes at once, from accept to hello | 1.3 s, 0.9 s | 12.9 s, 12.9 s | 770d2bf |
| 2 a core, only while computing the first flight | 2.0 s, 2.3 s | 13.9 s, 14.2 s | 0d83fc0 |
| 64 a core, from the client's first record to its hello, 500 ms at most | 0.38 s, 0.37 s | 16.0 s, 17.7 s | ec2c868 |

The first lets 512 silent connections shut everyone out. The second was expected to win, since it never holds a turn across the network. It
lost because it paces only half of the work: nothing limits how many clients are between flights, and their second halves arrive in bursts.
Holding the turn until the hello limits that too. The third was kept, for an eviction's latency matters more than the last device's. Its
devices had six cores and not eight, so its last column is not quite comparable.

## The devices' half

- A device used to start another attempt on a hub that was still working on its first. It no longer does, and after being dropped it waits
  1 to 3 s.
- In a partition its dials pile up, and at the heal all succeed together. A fleet run showed 11,075 sockets on a hub with 7,500 devices. Now
  the first dial to connect abandons the rest, and the device starts again from its preferred hub, which saves a later move (9bde8d6).

## What the benchmark could not do

A process here may have 20,000 descriptors, so real sockets stop at 17,000 devices. For 50,000 the connections share one socket a hub, which
leaves out the kernel's cost for each. Starting all 50,000 at the same instant from one process never finished, three times. In the run that was
profiled none connected in a minute: the hub used under one of its four cores, and the devices' process all six of its own, over a third of that in
the runtime adjusting the stacks of blocked goroutines. That says little about a hub, so the 50,000 are connected a thousand at a time
(`-hub.atonce`), and a storm or failover of that size is unmeasured.

## Silence and failover

A heartbeat every 4 s costs a hub between half a core and one core at 50,000 devices, and a hub that hangs is noticed after 7.5 s. With 17,000
devices moving to two hubs of four cores the last arrived after 9.0 s. It was 10.4 to 10.7 s with 9,000 moving to two hubs of one core, and 13 to 17 s
with 17,000 when the devices shared six cores, or once 48 s at a load average over 100. Whether that last run was only starved, or
handshakes that timed out were being repeated, was not established. A shorter silence would buy a second, at the risk of a storm whenever a hub pauses for three.

## Prometheus's client

It was used first and removed (770d2bf). It made the program 3.5 MB larger, 26.9 against 23.4, on every device, for fifteen integers that
take thirty lines to print.
