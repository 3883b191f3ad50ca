# Taking the replica apart

## The problem

`replica` had no large type, but its structs each pointed back at the whole, so any of them could change any other. Nothing showed which state a decision depended on.
Whether a checkpoint denies a shown version, for one, was worked out twice: for the file of exceptions, and again after the log had changed.

## Options

| | |
|---|---|
| An interface for each part | It would have 10 to 25 methods, which is the whole under another name. |
| One loop that takes events and returns actions, as raft does | The simulator already drives the real code. It would mean rewriting every place that lets go of the lock, and bounds no hold. |
| **Decisions move to packages under `rules`, which cannot import `replica`** | Chosen. What is left gathers the values, and acts on the answer. |

| Package | Takes | Returns |
|---|---|---|
| `firm`, `order` | Versions and marks | What takes effect, what is dead, what a change follows |
| `checkpoint` | A checkpoint, and a read-only view of the log, tree and copies | One verdict; a proposal; when to try again |
| `catchup` | Counts of members and sessions, the peers that have nothing more, and known gaps | Deadlines; whether a refill has ended |
| `cache`, `upkeep` | Sizes, uses and pins | What to drop, thin and collect |
| `uplink` | Saves, receipts and times | What to send next |

## How a move was checked

A schedule's digest covers every frame and every change to a disk, so a move that changes nothing leaves it equal. After `checkpoint` and `catchup` were taken out, 77 of 80 digests were.
The cause of the other three was a question that sets a timer as it answers: gathering the values asks it earlier than `||` had. With the old order put back for a trial, 204 of 204 were equal.
The new order stayed, since a timer that comes early does no harm. That side effect is why `catchup` returns deadlines, and does not ask the clock.

The first version copied the threshold for checkpoints at the start. A test that changes it later failed, where no digest had.

## What is left

The wiring is still structs that point at the whole, and it is most of the package. The tree calls back into it through hooks, so `archive`, `wants`, `committer` and `historian` remain one cycle.
The next step is for the tree to return what it has shown, retired and expired. It was not tried. The core is larger than before, not smaller: the rules of order, links and bounded holds
added more than giving up a save took away.
