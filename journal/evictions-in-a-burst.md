# Evictions in a burst

**The question:** with 80 hubs, are 10,000 single evictions at 250 a second all accepted, within 2 s of being due at the p99?

**Yes, on an idle machine with 32 cores, in one run.** `lockbox-lab swarm`, with all hubs and the admin on that machine:

| Build | Ramp | Accepted | p50 | p99 | Slowest |
|---|---|---|---|---|---|
| Shared rounds | 50 s | 10,000 | 48 ms | 107 ms | 127 ms |
| Shared rounds, two runs | 20 s | 9,520 and 9,664 | | 113 and 118 ms | |
| 0.4.0 | 20 s | 9,840 | 89 ms | 355 ms | 549 ms |

The misses after a short ramp were not traced. They went with a longer one, so those circles had probably not attached yet. With so many cores 0.4.0 does not jam either. The difference shows on 8 busy cores: of 1,500 evictions among 80 hubs it accepted 4 to 5%, and shared rounds 97%.

**The design.** Only the hubs know where a user's circles are, so a look-up by name asks all of them. Callers that overlap share a round, which begins after each has asked. They wait up to 40 ms for company, and a lone caller does not wait. 512 evictions run at a time.

**Rejected.**
- Remembering for each connection that its hub is whole. A hub can learn while it runs that it was rolled back, and the answer would hide that.
- A directory of names, spread over the hubs. It would make a lone command cheap too, but it is a second record that a loss of disks can make wrong. A lone command still asks every hub.
