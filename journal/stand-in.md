# "Deposited" is computed, and not forecast

**Problem.** A false "deposited" came back in every round. Sorting the journal's cases gave three causes.

| Cause | Cases |
|---|---|
| The forecast of what would wait is wrong | Behind a lost save, settled alone, before its waiver, behind a successor that waits, [under a checkpoint](bugs/deposited-under-a-checkpoint.md) |
| The list of what is elsewhere is wrong | Empty newcomer, denied report, lost parcel, void slip, move as a base, bare header, touch without bytes |
| All is there, and the collector stalls | Half-full disk, [two partial collectors](bugs/partial-collectors-wait-for-each-other.md), [a disputed version](bugs/deposit-waits-behind-a-disputed-version.md) |

The first was a fault of design. `firm.WouldWait` started from the author's own state, which has forgotten whatever settled there. So the default answer was yes, and a file of 136 lines listed the exceptions. Each missing one was a false promise.

Sweeps seldom went there: one schedule in 54,438. The scene `half-told`, written to aim at it, gave 12 false verdicts in 1,500.

**Choice.** The author keeps a second, real `firm.State`, the stand-in. Every version waits in it at first. It is told what members report in effect, what the checkpoints that are elsewhere vouch for, and the headers and contents that are elsewhere.
It is told nothing of what has passed here. A change is deposited when it passes there, so a forgotten fact delays a verdict. `status` and receipts share the formula.

This closes the first cause only. No rule on the author covers a collector that stalls, or a report that has since become false.

| Option | Result |
|---|---|
| One more exception, of two lines | It passes 3,000 `half-told` too. No false verdict was found that only the stand-in prevents, so the stand-in's merit is that the next omission is harmless. |
| Deposit all that is above the reported frontier | Not built. In the failing schedule the waiting headers were inside that frontier. |
| Nothing is deposited until everything is | It would have held back 719 of 3,121 verdicts in random schedules. |

The prototype ran beside the old rule, with that exception, in 6,500 schedules.

| Its verdict came | Saves |
|---|---|
| At the same instant | 62,236 |
| Sooner, or where the old rule gave none | 612 |
| Under 1 s later, nearly all in `newcomers` | 1,244 |
| Later than that, or never | 14 |

With 20,000 small files it sent the same bytes, took 1.15 s against 1.18 s in one run, and had a heap of 49.0 MB against 48.2 MB.

## From the prototype to the product

| The prototype | Now |
|---|---|
| Started afresh whenever a member reported a new copy. That took 61 ms over 20 looks with 20,000 files. | A new copy is settled in place. It starts afresh only when something is no longer elsewhere. |
| Caught up only during a session with a depot, and `status` counted too few meanwhile. | `status` takes as many looks as it needs, and lets go of the lock between them. |
| Advanced and searched for groups without a bound. | It advances a step at a time. A search cannot be cut, since no part of a group may pass alone, so it rests after a long one as the archive does. |
| Gave no verdict at all while some checkpoint was not elsewhere. | That checkpoint vouches for nothing, so only what rests on its forgotten headers waits. |
| Took a replaced directory or move to need no content, as it needs none here. | It may have left as a bare header. It passes only if it is held elsewhere, or with its successor. |
| Took the bases of cuts from what is pending here. | From what is pending in the stand-in. |

**A wrong guess.** Units looked as if they needed rules of their own, since a collector parks a change until it has the state before. But each change to a unit follows that state in its header, and a receipt waits for the note that ends a change.
So package `firm` already holds it back: `TestASaveInAUnitIsNotDepositedAheadOfItsState`.

**Not built.** Entering the replaced versions again whenever a successor passes elsewhere. With a peer that keeps reporting, that never ends. The stand-in reads each such successor once instead.
