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

Only when every current version is synced and nothing is waiting. Otherwise a checkpoint could forget the last readable version of a
file. It is due when the headers that it frees outnumber 2,048 and a quarter of what is kept, so its cost stays in step with the saves.

## Limits that remain

- A fork below a checkpoint cannot be seen, since the hashes there are gone. The returning branch's versions go into history.
- A thief who signs two headers for one dot, and gets both covered, is not detected for the same reason.
- A save whose content was lost with its author blocks checkpoints until every member has been asked for it.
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
