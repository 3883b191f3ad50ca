# A cache did not pass on the files that it did not keep

**Found by** the tester of connections.

**Symptom.** A laptop reached only one member, a cache, which reached two others. The laptop listed their files, and could never read some.

**Cause.** A cache leaves alone whatever two other members have, and knew nothing of who could reach them.

**Fix.** A device tells its caches what it wants and has found no member in reach to offer, at two looks 2 s apart. A cache counts a quarter of its size of that, or one file, as needed, until the device reports it.
All else is the usual fetching and dropping.

**Not taken.** Passing a reader's request on would not sync anything, and two caches would wait on each other for a chunk that nobody has. Letting the cache guess from a peer's report
would have it download whatever a new member is still fetching from elsewhere.

**Cost.** A new message, which 0.2.0 skips, so both ends need this release. A file comes some 4 s later than through a full member, and a read fails until it has.

**Word of the copies.** Once the cache had dropped a file, the laptop knew of no second copy, and its `sync` did not end. Now the cache carries its query, and the holders' signed statements, which quote its nonce.
They count for waits and `status`, and never for a drop. They end with the flow, so `status` errs on the safe side again while the cache is away.
The firm mark would not do: it stays when the copies are lost. Nor would the carried questions, whose answers are unsigned and do not say who holds what.

**A holder that comes back with less.** Its statement stood until the next query, up to a minute later. On real processes `status` said "safe" while the laptop had the only copy.
So the cache keeps each peer's latest query, and puts it to a member as soon as that connects.

**A read that overtakes the cache.** A cache serves the chunks that it has while it fetches the rest. A reader that caught up with it was refused, and broke off midway: at 0.2.1, in 4 of 6 runs that read five times a second.
Now a read that has begun asks again for up to 3 s a chunk, and none broke off in 6 runs. A read that has got nothing still fails at once.
Having the cache hold the request back was not taken: answers go in order, so it would hold up all others.

**Leaving.** `leave` was refused behind a cache that reached the holders: the cache saw no need to take the files, and statements did not count. Making the cache take them fails when they do not fit.
Now a departure sends a new query once it has stopped vouching, and counts only the answers to that. A holder that is leaving too states nothing, so [the argument for members in reach](two-leave-at-once.md) holds.

**What is left.** No file is passed along two caches in a row, or to a cache that only reads it, if that cache remembers two other holders.

**Tests.** `TestACachePassesOnWhatItDoesNotKeep`, `TestAReadThatOvertakesACacheWaitsAWhile`, `TestLeaveBehindACacheNeedsAFreshStatement`, `TestCopiesBehindACacheEndASyncAndAllowNoLeave` and `TestACacheFetchesNothingForAMemberThatReachesAHolder`.
