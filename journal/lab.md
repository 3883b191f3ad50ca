# The lab

The lab has to run 180,000 real devices across machines, cut and kill them on time, and then say whether a promise
broke. Four decisions shape it. Only the ones with numbers were measured; the alternatives were rejected on paper.

## Every process has the plan, and nothing gives orders

A controller that sent each operation and fault would add its own delay to what is timed, and would be the first thing to
fall over. Instead each circle has its own random stream, so a process expands only the circles that it plays, and acts on
the clock. A partition needs no message: both ends of a socket look up the same plan.

One thing cannot come from the plan. An invite code is made by the sponsor, which may be on another machine. We could have
built every home from seeded keys and skipped joining in setup. But scenes need real joins anyway, and real joins turned out
cheap: 22,325 devices joined and received their files in 38 s on 8 machines. So the newcomer asks its sponsor's process for a
code, outside the faulty network, as a person would carry it.

## Faults sit above TCP

Network namespaces with `tc netem` would be more faithful, but this kernel has no netem, and a namespace a device does not
reach thousands to a machine. So each connection has a delay line on its sending side. The sending side matters: the product
promises that nothing unsent leaves after a reset, and bytes held at the receiver would be delivered anyway. Only the news of
a close is held at the receiver, so that a real SIGKILL cannot show through a partition.

A held segment is retried with TCP's doubling back-off, not released at the heal. Releasing it would have hidden the very
problem that heartbeats exist for.

The line costs a timer a write. With a 20 ms round trip the median save takes 23.7 ms against a floor of 20.2, and with no
delay about 3 ms, so the line itself adds about a millisecond at most.

Parties have made-up addresses, and a process has one real port, which its shard holds open across kills. Real ports for each
device would have had to be the same after a restart, and any other program may take a port in between.

## The record goes through a pipe, and a save is written down first

A kill must not hide a save that took effect, or the content it replaced looks lost. So the client reads the old content, works
out what the new one will be, and records both before it saves. The price is that an append or an overwrite also pays for a read
and a hash, inside the timed wait. Events go down a pipe to the shard: a pipe outlives SIGKILL, and unlike a file it does not wait
behind the devices' fsyncs.

To judge that an evicted device cannot open later writes, its keys and a survivor's disk would have to meet, and they are on
different machines. Each side records fingerprints instead: of the keys that a write added, and of every key on the evicted disk.

## The thief is the product, lied to

The product has no switch for ignoring an eviction, and must not have one. Rolling back the thief's log and restarting it would
give a device that learns again within a round trip and never pushes. So the thief's own connections are shut, and a second mesh
dials the members with its key and rewrites every hello that comes back to say "agreed". The unmodified replica then pushes and
signs as a member would. The report counts the refusals, which shows that it really tried: 26 in `smoke.json`.

## What the lab got wrong

`corners.json` was written to break the lab, and did. It took a held device for a member, skipped its rejoin as already in effect,
and then blamed the product under three checks. A rejoin now counts as in effect only if the sponsor lists the key.
It also timed saves across a kill of zero seconds, which no moment of the plan fell within, and so reported them as never synced.

The first long run with a destroyed machine failed *same* and *agreed* in one circle. A device had evicted another within 0.1 s of the last line of its record
that survived, so the checker dropped the step as never taken, although a survivor had logged the eviction. Such a step now counts if
another device's log shows it. The same record then passed; `TestAnEvictionOutlivesItsDestroyedMachine` holds both sides of that.

The full fleet's record was first judged to have 97 violations, from two more faults in the checker. A device whose evictor was destroyed
beforehand still plays the thief, as no process knows of the loss, and so reports no folder; the checker took it for a member with an empty
one. And in the five other circles that we traced, a device had logged a step 2 to 35 ms before it was due, which only a slow clock can do. The
checker allowed 100 ms for clocks everywhere but there. With both corrected, the same record passed. `TestAThiefThatNobodyEvictedIsNoWitness`
and `TestClocksMayDifferALittle` hold them.

A second reader then found the first of those corrections too loose. A destroyed *thief* excused the honest device that it was to evict, and a destroyed device could stay
listed although it had been evicted. Both now fail. That a stranded device is left out of the checks is still looser than the workload format, since a deaf thief
has no folder to compare; the report counts them. Another reader saw that a false claim to have rewrapped was only scanned again, and so could never fail a run. It now does.

## A file that nobody holds

`corners.json` with seed 3 evicts both holders of a file. The members go on listing it, with no copies, and the lab's last listing stopped at it. The lab was wrong: the name is
true, the product says that the content is not here, and whether the loss is excused is for the judge. The listing leaves such a file out (8e5c2cc), and the seed has since passed five times.

A sixth run failed, at a load average of 338 on 32 cores. Joins took so long that planned kills and later joins of the same device overtook them, and some devices ended
not running. The lab retries a step, but does not put a device's overlapping joins in order. We read that from the refusals in the record, and did not reproduce it.
