# Faults on real processes

**Partitions.** A proxy between two devices is bypassed as soon as they tell each other their real addresses. So each
node gets a network namespace, and a cut is a static neighbour entry with an address that nobody has: silent, one-way if
wanted, and needing only `ip`. A namespace is held by a process that reads our pipe, so none outlives a killed test, and
user namespaces make root unnecessary. The demo has to run on any system, so it only stops and starts processes.

**A stale push is hard to cause.** Sessions exchange logs first, so a device that was simply away catches up before it
pushes. The refusal needs a live session that is deaf one way. Dropping all that the evicting side sends did work, but
only by luck: with no TCP acknowledgements, one retransmission timeout would leave the writer resending its oldest segment
and nothing new. The test now lets bare acknowledgements through. It also needs a lone save, since an import is offered
and not pushed; without one the test waited for a refusal that never came.

**Killing in the middle of a rewrap.** The first version resumed the victim for a millisecond at a time and looked at
its disk. It passed, but a busy machine could stretch one of those milliseconds past the whole rewrap. Now an inotify
descriptor has `SIGKILL` as its signal and the victim as its owner, so the kernel kills it as it removes its first old
segment. The test checks that both old and new wraps are on the disk at that point.

**Clocks.** Go reads the time without libc, so no preloaded library can shift it. For the cases with a wrong clock, one
device runs inside the test with an offset, serving the same socket to the same commands.

**Scaled down.** A 30 GB copy over a lossy link is tried as 512 MiB with an outage and a kill. A file is saved 4,000 times
and not 100,000, and ten minutes of idling are three seconds.
