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

## When a device may answer

Comparing says what one peer has. It does not say when a device that lost its disk has enough. That rule had grown as four flags, `starting`, `filled`, `erased` and `witness`, each added for a bug. To replace it, I listed the ways to a wrong answer and wrote a test for each. [All nine failed](bugs/refill-ended-too-soon.md). It is now one phase, drawn in `replica/catchup.go`, and rests on what a device can know:

| It knows | So it needs |
|---|---|
| Only that it may lack anything | The whole folder of one member that is itself complete, or of every member |
| The id of a version that it lacks | That version, or a no from every member, since any one may hold the last copy |
| Nothing amiss | A comparison with whoever can be reached |

The alternatives were weighed on paper, except the last two, which were built.

**Always ask every member.** This is the only rule under which an emptied device can never be staler than it was. But three devices in ten are away for days, and a new laptop would be useless until the last had called. So one witness is enough, and a stale one is a stated limit.

**Doubt single names, and call the device a member.** That was the old handling of erased content. A listing then left out the very file whose lookup said `catching-up`. The price of refusing listings too is that a device which lost a never-synced save lists nothing until it has met every member. They need not be online together.

**A new file to remember an erasure.** The absence of `filled` already says enough, if it is made durable before the first chunk is fetched, and if missing content then counts as awaited. Format 1 needed no change.

**Starting the session anew when a peer becomes filled** (a125bbf). It cost a reconnection, and would have been paid often once a peer that is still checking stopped calling itself filled. A ping after the peer's offers gives the same ordering for one round trip.

**Staying in `catching-up` while waiting to be dialled.** An old home may name only devices that are gone, so a device that reaches nobody now holds its answers for 3.5 s. My first version also reported `catching-up` for that time, which told the owner of every intact offline laptop that files were missing, and a test of the status text failed. Only the answers wait. It was not committed.

The simulator gained erased content, several losses at once, crashes in a refill, and a check that no device denies a synced save. In its first 20,000 schedules that check found one more fault, in the new code: a device called itself filled while the last files that it showed were still uncommitted, and so could not be offered. It also raised false alarms, from two causes. An intact device holds a version back for 200 ms to keep its author's order. And bytes that a commit has synced are cut off again if that commit fails, so a disk in that state is no evidence of a copy.

Timing the erased case at 200,000 files gave 30 s, nearly all in walking the list of fetches after each one ended. Spacing the walks by the list's length gave 7.4 s (one run of each on a shared machine).

## Left alone

The pass over the catalog holds the lock. At 200,000 files that can delay a save by some milliseconds for each peer that connects.
