# Who gets a save first

## The problem

A save is synced when any one peer has it. Sending it to all at once finds the quickest peer for free, but the copies share the author's uplink. At 100 Mbit/s a 450 kB file takes 36 ms alone and 108 ms beside two more copies, and files of about that size set the p99.

## Options

**All at once** (`333c93c`).

**The quickest first, then the rest.** The others get their turn when the first acknowledges, or when it is overdue: twice its usual lag, plus the size at 8 MiB/s. Saves of up to 16 KiB still go to all at once, since their copies take a millisecond.

**The quickest first, and the rest fetch from it.** This would spare the author's uplink altogether. It was not built: peers would get one device's saves by two routes, and a cut link could then leave a later small file without an earlier one, which breaks git.

## Measured

Both builds ran `office-day.json` at the same time on one busy machine, so they met the same noise. All six checks passed in each.

| | All at once | Quickest first | Floor |
|---|---|---|---|
| Synced p50 | 26.7 ms | 26.8 ms | 20.5 ms |
| Synced p99 | 123.7 ms | 77.0 ms | 54.6 ms |
| Readable p99 | 125.3 ms | 159.3 ms | |

It is a real trade: the last member sees a large save 34 ms later. Synced is the number that matters, and readable stays well inside its 250 ms, so the quickest goes first.

## A frozen peer

A peer's expected lag is the greater of its usual lag and the age of its oldest timed push. A frozen peer therefore loses first place after one save, with no detector. That one save waits for the hedge.
