# Rewrapping locally

## The problem

After an eviction every envelope on every member must lose the evicted key's wrap, with members crashing, saving and joining meanwhile. A heavy folder has 200,000 envelopes.

## Options

**One member rewraps and sends the result.** That needs a leader and a record of progress, and sends about 130 MB to each member of a heavy folder. Each would also have to trust the other members' wraps, which it cannot open.

**Delete the evicted device's wrap in place.** It is the least work for an eviction, but a join needs a new wrap and so a second mechanism. The other wraps would stay bound to an old epoch.

**Each member rewrites its own segments.** Every member can open every key, so there is nothing to agree on. Only this one was built.

The work left is the segments whose table names another epoch. That is read from the files themselves, so there is no progress record to lose. A join, an eviction, a stale writer's backlog and compaction are all the same routine.

## Details that took thought

**The gate out does not depend on it.** I first planned to send stored wraps when they were current and to rewrap otherwise. Wrapping for five members costs about a microsecond, so the sender now always wraps afresh. One path is easier to trust than two, and a restarted device could not send under its old table anyway: it cannot derive the others' wrapping keys again.

**A rewrite can race the next eviction.** A segment being built for epoch 1 would create wraps for a device evicted in epoch 2, after that eviction was seen. Wrapping and writing a segment therefore hold the lock that a change of epoch takes. The fsync does not, so an eviction waits a few milliseconds at most.

**A new file, not a rename over the old one.** Readers hold a segment number and an offset. With a new number, the old location stays valid until the switch, and a crash leaves a duplicate that loading drops.

**An old log beside a new store.** Restoring only `identity/` from a backup would have the device rewrap its store back to an evicted key. The store keeps a second copy of the log for that reason.

**A full disk.** A reserve file holds room for two segments and the log. It is given up for a rewrap, and new content is refused until it is back.

## Result

On the first run, with five devices on one busy machine, an eviction took 0.15 s to be rewrapped everywhere at 20,000 files and 1.8 s at 200,000. Each member sent 3.2 kB. Nothing was tuned afterwards. Current figures are in [the performance page](figures-of-0.3.md#on-one-machine).
