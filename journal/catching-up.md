# Finding what a peer lacks

## The problem

Two members meet. They must learn exactly what the other holds, because that count is what "synced" means. The cost should follow the differences, and the answer must be right when either has an old, empty or cloned disk.

## Options

All three were weighed on paper, and the last was built.

**Ranges of sequence numbers for each run.** Tiny while nothing is forgotten. Once history is thinned the ranges are as many as the files, unless a device adopts a peer's word that a gap holds nothing. A thief could say that of versions still to come, and the harm would outlast the eviction. A thief could also sign two versions with one number.

**A cursor into each peer's log of arrivals**, as Syncthing has. It is cheap, but it is state about another machine's disk, and each way in which that disk can go back in time needs its own detection.

**Comparing sums over ranges of ids.** It keeps no state between flows, so there is nothing to go stale. It takes a round trip for each factor of 16, and a pass over the catalog at the start of each flow.

## What is compared

My first idea was to compare everything held. History is thinned by each device's own clock, so two healthy devices would differ for ever and keep sending each other what they had just dropped. Only **essential** versions are compared: the current ones, and the headers that prove others replaced. That set depends on the versions alone. History is offered behind the essential versions that a peer lacks, so a replacement laptop can still undo a thief's edits.

A sum is SHA-256 over the sorted ids. An XOR of ids could be kept up to date without sorting, but a member could craft versions whose ids cancel.

## A new epoch starts from nothing

Keeping queues across an epoch would mean putting refused pushes back in order. Ending the flow and comparing again is one code path, the same one as for a reconnection, and it costs one 300-byte summary each way when nothing differs. Up to 64 unsynced saves are pushed again without waiting for the comparison, so a save that meets an eviction loses about one round trip.

## Result

A device that came back to 100 changes in 200,000 files exchanged 572 kB, of which 307 kB was the changed content. Starting the process, not the comparison, took most of its time.

## Left alone

The pass over the catalog holds the lock. At 200,000 files that can delay a save by some milliseconds for each peer that connects.
