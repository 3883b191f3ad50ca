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

## The second pass

| | Before | After |
|---|---|---|
| Structs with a `*Replica` field | 28 | 22 |
| Pairs of types in `replica` that use each other | 84 | 48 |
| Functions that take a `*Replica` as an argument | 32 | 26 |
| Methods of `Replica` | 61 | 73 |
| Lines of `internal/replica/*.go`, without tests | 12,414 | 10,602 |

A type uses another if one of its methods selects a field or method of the other, as `go/types` resolves it. `Replica` itself is left out.
Fixes landed meanwhile, and are in the second column: they added one such struct and about 550 lines.
The moves themselves took 2,362 lines out of `replica` and put 3,320 elsewhere, so **the product grew by about 960 lines**. A field that was read directly now has a method and a contract,
and each package has its imports and its comment. Little was dead or written twice: the loop that reseals segments, the walk that finds broken versions, the count of others' copies, and the rule for retrying what did not fit.

| Package | Takes | Returns |
|---|---|---|
| `fence` | Two peers' answers, and the time | Whether a copy may go; how long to retreat |
| `contact` | Counts of members and sessions, and what hubs have said | Whether file data may be sent |
| `pull`, `feed` | A peer's lead; the log, the tree and what the peer has | When to ask; the versions, in order |
| `compare`, `lookup` | The tree, and a peer's digests | Where the two differ |
| `wanted`, `reorder` | Queues, reports and times; versions that came too soon | What to fetch next; which promises are broken; what can go on |
| `pins`, `lease`, `fallback` | The tree, open files, and what is here | What must stay |
| `space`, `upkeep` | The disk and the store | What fits; when to collect |
| `repair`, `audit` | The tree, the log and the shelf | Drafts and verdicts; what is lost |
| `sidecar`, `reseal`, `attic`, `format2` | A disk and the keys; an old tree | Files read or replaced; an old folder; what is pending |
| `tempo`, `clock`, `lock`, `runner` | Times and counts | Steps, deadlines, and turns |

The largest gain in pairs came from no decision at all. Most uses of one part by another only asked for its job to be run, or whether the disk was full.
Giving those requests small parts of their own (an alarm for each job, `space.Gauge`, `index`) ended every pair with the parts that collect and snapshot but one, and all but three with `reconciler`.
That was called the mender, a word that also meant the repair of damage and fixes in general.

Each move left 200 of 200 digests equal. Two things kept them so. `pull` takes the clock's `Passed`, since returning the earlier of two deadlines would set other timers.
`space` measures the disk at the same calls as before, since a measurement is kept for a second. Both were reasoned, and the other way was not tried.
Equal digests say nothing of what the simulator does not run, such as the old formats and the runner. Those rest on their own tests and on `test/e2e/migration`.

Two mistakes were caught by tests. `part, parts = parts[0], slices.Delete(parts, 0, 1)` deletes first, so no checkpoint ever arrived. And a test that had set the lock's own tap was given the replica's, and lost its count of events.

## What is left

22 structs still point at the whole. `Session`, `flow` and `Lease` are the gates and the handles of callers. `upkeeper` and `snapshots` run a job over everything, and little uses them in turn.
The tree calls back through hooks, so `archive`, `wants`, `committer`, `cacher`, `checkpoints`, `catchUp` and `historian` remain one cycle.
The next step is for the tree to return what it has shown, retired and expired. It was not tried. `sender`, `outbox` and `author` are as they were.
