# A laptop's own pings kept it from hearing of an eviction at 64 kbit/s

**Found by** the tester of connections.

**Cause.** While a program waits, a device that is alone pings each member 40 times a second, to see the network come back. With seven members that is three times what the link carried, so no handshake finished.

**Fix.** Those pings look for a network, so any member's answer stops them for 4 s. An answer that took half a second or more shows a queue, and rests the slower pings between rounds too.
In the script the eviction now arrives in 10 to 15 s. Sharing one rate among the members was rejected, since it would have slowed the return from every gap.

**Cost.** Just after a late answer, a healed partition is noticed by the next round, up to 3 s later.

**Tests.** `TestALaptopOnASlowLinkHearsOfAnEviction`, and for the time `TestALaptopsPingsLeaveASlowLinkRoomForAnEviction`, on a fake clock. There 40 runs took 12 to 36 s, and four without the fix 52 s or more.
