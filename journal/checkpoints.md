# Forgetting headers

## The problem

A causally closed log grows with every save. A checkpoint says which versions are live at a frontier, so that the other headers can go.
But then absence means deletion, and whoever signs a checkpoint can delete anything.

## The paper design, and where it fails

The plan was that a member which has the covered headers refuses a checkpoint that differs from its own. That splits the circle:

1. Two stolen laptops sign a checkpoint that leaves out `f`.
2. The desktop has all the headers, and refuses it.
3. A new laptop has none, cannot check it, and adopts it. For it, `f`'s dot is dead.
4. The desktop offers `f`. The laptop's frontier covers it already, so it is never sent. The two differ for good, and evicting the thieves changes nothing.

Undoing an adoption at the eviction is no cure: the laptop would need headers that honest members may have forgotten meanwhile, under later checkpoints.

## What was built

Every device adopts every checkpoint, true or false, so all have the same dead set. A device that knows a dead version to be current
writes it again, at a new dot that no checkpoint covers. In the example the desktop does so, and the laptop gets `f` as a new version.
If a checkpoint lists a version that was replaced, it is struck again. A false checkpoint so costs some traffic and changes nothing.

Only a device that cannot check believes, and only with two signatures. What it removes goes into history under the signers' names.

A checkpoint holds the set of live dots, not a hash tree's root. Spans make the set small, and a returning device needs the list anyway.
Its frontier has each tip's hash, so a fork at the tip is seen.

## When one is made

When every current version is synced and nothing is waiting. Otherwise a checkpoint could forget the last readable version of a
file. It is due when the headers that it frees outnumber 2,048 and a quarter of what is kept, so its cost stays in step with the saves.

## Versions that nobody in reach has

Such a version is given up only when every member has been asked. So a laptop in a drawer, with one bare header from a thief or one save
that it had half sent, stopped checkpoints for as long as it lay there.

| Option | Trouble |
|---|---|
| Give it up sooner | The absent member may have it, and have called it synced. |
| Stop the frontier short of it | Whatever replaces a version beyond the frontier must be kept too, and the two signers must agree on all of that. |
| Cover it, and say that it is pending | Chosen. It adds a set to the format. |

A pending version is live and not vouched for, and what it would replace stays live. This is done only at eight times the usual number of
needless headers, since the plain checkpoint is the better tested. With that wait taken out, 12,000 schedules of the simulator passed.

## A fork under a checkpoint

A thief signs two versions for one dot, gives one to each of two devices, and lists the dot as live under a later tip. Neither has the hashes
between, so their frontiers agree and their folders differ. A new device can be given another version even under an honest checkpoint.

A hash of the live ids in the checkpoint was the first idea. But a thief signs any hash, and a device that lacks one version can check
nothing. So members compare with each other: a hash of up to 4,096 ids at a time, halved on a difference, and once for each version and
member. The one that finds a difference writes its version again. That names the dot with another id, which has the other do the same.

The test found two more faults. Checkpoints of two branches left tips with different tags, so the survivors never signed another. And undo
took the echo of a thief's new file for an edit of something beyond history, and left it.

## A crash after a false checkpoint

The checkpoint was durable at once, and the disbelief only with the next snapshot. Writing the echoes first would need no new record, but
holds up the link for as long as a million of them take. So the disputed dots go in the checkpoints' own file, by the same rename, and
leave it once their echoes are durable. That also survives the loss of the index.

## Limits that remain

- On a device that cannot check a checkpoint, another branch's version at a dot that it makes dead goes into history.
- Each chain leaves a tip of about 30 bytes for good.

## Over time

`BenchmarkYears` in `internal/replica` has eight devices restart every day and make 100 saves a day among 2,000 files of 200 bytes, with a
file created and deleted in every ten. These are one device's segments, index and checkpoints.

| Day | Saves | Chains | Versions kept | Metadata, MB | Of which those versions need, MB |
|---|---|---|---|---|---|
| 73 | 7,300 | 1,169 | 5,075 | 8.4 | 5.7 |
| 146 | 14,600 | 2,337 | 5,122 | 9.0 | 5.8 |
| 219 | 21,900 | 3,505 | 5,166 | 10.4 | 5.8 |
| 292 | 29,200 | 4,673 | 5,220 | 7.7 | 5.9 |
| 365 | 36,500 | 5,841 | 5,268 | 8.6 | 5.9 |
| 438 | 43,800 | 7,009 | 5,307 | 9.0 | 6.0 |

It rises and falls with each checkpoint, and shows no trend. The goal was five years and two million saves. All eight devices run on one
thread here, and this much took 45 minutes on a busy machine, so the rest is unmeasured. Five years would leave 29,000 chains, and
several operations cost in step with those.
