# A pause that is too short to be a sleep

## The problem

A device counted as asleep after a gap of 8 s. [Six real hubs](nearest-hub.md) showed what a shorter pause does: the thief's save and the hub's news are both in the member's sockets when it goes on,
and the news loses, since it needs an fsync first. With `SIGSTOP` on real processes, the member took the save in all of 10 tries, half of them with no more pause than three commands take.

## Options

| Option | Verdict |
|---|---|
| A lease of 5 s in place of 8 | It misses every shorter pause. And a busy machine whose tick is a second late would end all its sessions. |
| A tick every 250 ms | Not built. It misses pauses under that, and an idle device would wake over five times as often. |
| Take each idle spell for a pause | Every save after a quiet second would cost a round trip to the hub. |
| Catch `SIGCONT` | Go hands it to a goroutine, which races the readers. A frozen cgroup or virtual machine sends none. |
| **Read the hubs' sockets first** | Chosen. It needs no detection, so the length of the pause does not matter. |
| **After a late tick, wait for a voucher** | Chosen too. The hub may have died or hung up during the pause, and then its socket has no news. |

The first costs one `poll` for each frame and hub connection. The reader marks itself busy before it takes bytes from the kernel, and idle only once it has merged their records and found the socket empty.
So news is always in one of the two places where a frame looks. A hub that floods its device delays a frame by 5 s at most.

The second begins 4.5 s after the last look, since a hub keeps a device through any shorter pause. Neither ends a session, so a false alarm costs one round trip. A device that had no hub waits only 0.5 s, in which its members' logs still pass.

A frame that is to be sent is made first, and then waits. Checking first would leave a gap in which a pause could fall. If the news is an eviction, that resets the link, and the frame never leaves.

## With no hub: a second reading

After a pause under 4.5 s, a member may read a thief's save before another member's eviction that is also waiting. That breaks no promise.
[Sealed](../docs/promises.md#sealed) begins when the eviction is on the device's disk. What it took earlier stays, and `restore --device` undoes it. Nor does the pause add an outcome:
a member that never paused takes the same save if one packet of the eviction is lost or late.

Reading the members' sockets first would only narrow that. To close it, each frame would have to wait for every other member's word that it knows of no eviction.
One frozen member would then stall all saves, and a limit on that wait brings the race back.

## What is left

- A pause under 4.5 s goes unnoticed if no tick falls in it. If the device's hub died in just that time, it hears of the eviction as late as one that was awake, which needs 3.3 s to miss its hub.
- Members' sockets are not read first. Most are QUIC streams, whose queue is inside the library. So with no hub, a member's eviction and a thief's save still race after such a pause.
- On Windows only the socket's own test has run, under Wine.
