# The simulator

## The problem

The promises fail in windows a few system calls wide: between a write and its fsync, or between an eviction and a
frame already queued. Real processes meet such a window rarely and never twice. The replica takes its clock,
randomness, disk and links as inputs, so one goroutine can drive a whole circle and aim at those windows.

## Decisions

**Concurrency by nesting.** Running each call to its end would make every fsync instantaneous, and hide exactly the
faults we want. Coroutines that yield at the disk would deadlock on the replica's real mutexes, unless those were
swapped for fakes. Instead the fake fsync runs the event loop inside itself, up to four deep, and a call that needs a
lock held over that fsync is put off. The price is that fsyncs end in reverse order of starting, and one device's
commit and upkeep jobs never overlap. Only this design was built.

**Real cryptography.** About half of a schedule's CPU is signatures and encapsulations. Fakes would roughly halve
the cost, but would put a seam for fake cryptography in the product. Keys and founding logs are made once and shared
instead. A schedule took 34 ms on one core of a loaded machine (`go test ./test/sim -bench .`). An eighth of that
was growing files, mostly the zeros of each store's reserve, which the fake disk no longer keeps. HPKE draws its own
randomness, so bytes differ between replays. Lengths and order do not, and a digest of those is what the replay test compares.

**Ask the disk, not the counters.** At a sample of acknowledgements, a second replica is opened on just the synced
bytes of a holder. Waiting for a crash to expose a false acknowledgement needs the other copy to be lost as well. This
check catches a missing fsync on the first seed.

**An anchor.** A record can be lost with the only device that had it, so the script does not say who the members
should be at the end. One founder is never removed or wiped, and its log decides. Circles that lose everyone go untested.

**A different mix for each seed.** Each schedule draws its own delays and drops half of the optional steps. Nothing
was measured against a single fixed mix.

## What it found

Thirteen faults, in code whose own tests passed.

| Fault | Seen in about |
|---|---|
| [A pack's listing lost saved files](bugs/listing-before-commit.md) | 1 schedule in 10,000 |
| [Stuck after a full disk had room](bugs/full-disk-never-recovers.md), two ways | 1 in 800 |
| [Synced without the linking header](bugs/synced-without-its-link.md) | 3 in 10,000 |
| [A failed fsync's pages passed for durable](bugs/failed-fsync-in-the-cache.md) | 1 in 10,000 |
| [Folders that differed for good](bugs/link-never-passed-on.md) | 1 in 40,000 |
| [A collection took the rewrap's space](bugs/collection-ate-the-reserve.md) | 1 in 600 |
| [One copy of the log](bugs/one-copy-of-the-log.md) | 1 in 70 |
| [A damaged log read as a newer one](bugs/one-copy-of-the-log.md) | 1 in 87,000 |
| [An evicted device counted as a copy](bugs/evicted-holder-counted.md) | 1 in 87,000 |
| [`sync` returned without the linking header](bugs/synced-without-its-link.md) | 1 in 260,000 |
| [A wait that never ended](bugs/wait-on-a-replaced-version.md) | 4 in 1,000,000 |
| [A held newcomer was never told](bugs/held-stranger.md) | 1 in 2,500 |

The largest run was 1,032,848 schedules at 2708319, on 37 machines in under five minutes: 28,000 seeds on each, from 20,000,001 up.
None lost, leaked or misreported anything. Four ended with the wait that never ended, which was then fixed.

The `honest` check then learned to judge answers during a refill, and 760,000 schedules ran at ea6ccee, from 90,000,001 up. Six failed. None lost or leaked anything.

| Seeds | What | Outcome |
|---|---|---|
| 90052178, 90243021, 90406873 | A device that had just refilled stood witness before it could offer [its links](bugs/version-offered-without-its-link.md). | Fixed. |
| 90461052 | A device gave a file up while its successor was on the way. It waited only for what was incoming when it first could have. | It now waits until nothing is. A second reader showed that an unbroken stream of large saves prolongs that; waiting only for versions that replace something would be better. |
| 90516241 | `sync --wait all` waited for a peer's version that had been replaced and dropped before it showed. | Fixed. |
| 90231930 | `sync` returned rightly, with both copies on disk. The peer had since replaced the file, so the save's own receipt lagged, and the check trusts that receipt. | A fault of the check: see below. |

After those fixes 30,000 more passed, and the large run was not repeated.

The fixed seeds in CI would have missed most of these. They guard against gross mistakes, and a change to the replica
or store deserves tens of thousands.

It also raised false alarms, each traced before anything was changed. The model of a hub dropped an exchange that a
partition interrupted, and another that raced a new record. A clock jump that fell after the heal used up the promised
minute. A device that had returned under a new key was marked as stolen. An eviction cut short by a crash was awaited
but never made again. A hang-up on a thief's forged frames stopped being excused once that device had rejoined. No limit was loosened for any of them.
A second reading found the excuse for hang-ups wider than it needed to be: it covered any link to a stolen device, and now covers only one on which a frame was altered.

## Seed 90231930

A device saved a file in a new directory, and its peer stored both. The link broke after the receipt for the file and
before the one for the directory. The user ran `sync`, and the peer replaced the file. When the two met again, the peer
confirmed the directory and no longer listed the file. `sync` had only the directory left to wait for, and returned. The
save's own receipt took its versions in order, and now waited to hear of the file's successor.

The check compared those two statements of the product's, and believed the more cautious one. Both disks had the file,
so the bug was the check's. A late receipt promises nothing false. When the two differ, the check now opens what each
member has synced, and requires the save or its replacement on two disks. The seed passes, and the mutant
`sync-waits-for-nothing` shows that the check can still fail.

## Scenes instead of seeds

Five rare seeds were kept as a test. But a seed is a path through the product's own timing: one more frame, and it is
another story, which passes for no reason. They are now four scenes, written in what users and faults do. A scene's
windows are a few frames wide, and naming the frames would tie it to the protocol. So it is played 100 or 200 times,
and the seed decides only the delays.

| Scene | From the seeds | Failures in 1,000 takes without its fix | With it |
|---|---|---|---|
| `refill-from-a-refill` | 90052178, 90243021, 90406873 | 52 | 0 |
| `replaced-during-a-refill` | 90461052 | 20 | 0 |
| `sync-outlives-a-version` | 90516241 | 17 | 1 |
| `sync-after-half-a-receipt` | 90231930 | 5 reach the window | 0 |

The first drafts of the second and third failed in no take of 1,000 without their fixes. They needed the replacements
spread over the refill, stalled frames, and a peer whose disk hangs. A scene that was never seen to fail proves little.

The scenes meet these windows some thousands of times more often than the random search, and showed that two of the
fixes in 62e5ba2 had cured the seed and not its kind:

- With that commit's fix, `replaced-during-a-refill` still failed 17 times in 1,000. A version that had been offered
  expired on its holder while the news of its successor was stalled, and the refill ended without the file. A holder now
  keeps such a version until the refilling peer has the successor.
- `sync-outlives-a-version` still fails 2 takes in 4,000 in format 1, the first at seed 928: `sync --wait all` never
  returns. No answer is wrong. The test's 100 takes do not reach it, and it is not fixed there. It comes of waiting on
  single versions, where a wait for a frontier has nothing that can be dropped.

## Breaking it on purpose

At first any failure counted as a catch, and all 18 mutants were caught. But the one meant to open the gate in had
only made peers hang up on each other. Requiring the *right* check showed that removing the epoch test lets nothing
through, because the wrap table is compared with the members as well. That mutant now removes both.

The same rule exposed a thin spot. A collection that ignores files being written went unnoticed by `kept` in 1,500
schedules, since a collection seldom fell between a file's chunks and its version. The script now arranges that.
That still took 1,430 seeds, because other checks failed first. Reading a write's chunks back just before its version is made catches it at seed 2.
Likewise a thief's accomplice took 461 seeds to catch, and 31 once thieves began signing as soon as they strike.

## Playing faster

A schedule took 110 to 150 ms of a core, and allocated 58 MB. The shares below are of profiles of 150 to 300 schedules, on a machine with more work than cores. The digests and counts of 200 schedules were the same after
the first four changes, and the counts of 400 after each of the others.

| Change | Share before | After |
|---|---|---|
| Contents are compared as they are read, with no buffer. | 7%, and 30% of all bytes allocated | 3.5% |
| A copy of a disk shares its bytes until one side writes. | 11% of all bytes allocated | 3% |
| The audit reads the folder again only if a row has been touched or saved, or a version has changed its state. | 22% of what was left | 10% |
| A start checks the signatures of its log once, and not for each copy. | 29% | half of that |
| A start is handed a log that has been checked, and skips the records that are the same, byte for byte. | | 2% |

Together they took 400 schedules from 56 s of processor time to 33 s, and another 200 from 31 s to 14 s. The aim was several times, and it was missed. The profile is now flat: a third is signatures and
encapsulations, which devices do have to make and check, and a sixth is allocation.

| Tried | Why not |
|---|---|
| Skipping the audit whenever no row had been touched | 8 of 200 digests changed. The audit counts the folder afresh and so writes rows, which matters after a snapshot. |
| Keys that remember their decapsulations | 5 to 9%, for 70 lines that repeat how a key is derived. |
| A table of good signatures for the whole process | Not built. It would be hidden state in the product, and the lab's benchmarks, with many devices in a process, would gain what no real device does. |
| Keeping a replica open on an unchanged disk | Not built. Opening one draws random bytes, so the schedules would move. |
| A build guided by the profile, for newer processors | No gain. |
| A collector target of 200, 400 or 3,000% for 1,000 | 7% slower to 1% faster. |
