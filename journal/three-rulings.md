# Three known issues that had no fix

Each was read by someone who had not worked on it, for a proof that no fix is possible, or else for the blunt one. The rulings are from reading: no fix was tried.

## A namesake, after every hub has lost its disk: a limit

The hubs are emptied, the desktop and an old `laptop` return, and the phone is silent. The admin's list says `phone` and `laptop`.
In one history the phone admitted nobody, and the old laptop is lost. In the other it admitted a second `laptop`, which is the lost one. Everyone in reach has the same bytes in both, and they need opposite answers.

Refusing is not harmless here. It left 156 of 240 evictions undone in `evict-in-a-blackout`, with the thieves still in. The wrong eviction loses no file, holds the lost namesake out all the same, and is mended by a join.
A second reader accepted this, and the case is now among the limits.

## The second `put` of copies made with `cp` or `cat`: still open

`cat f`, `put x f`, `put y f` are the same calls whether `x` and `y` were edited apart, or `y` was made from `x`. The first needs both kept, and the second no copy.

Keeping both is a fix, though: a local file that the ledger does not know would never replace different bytes without a `--replace`. That gives a conflict copy at each run to every script that puts a new temporary file, which 0.3.1 documents.
The choice between the two has not been made. The first edit is in history either way.

## An export's ignored files: still open

A `cp` of one file from an export makes the same calls on the mount as one of a file that was never ignored, so no reading of the export's list can help.
The blunt fix is in the layout: export each ignored file, or topmost ignored directory, under a name with `.ignored-here-`, which any rules cover, on 0.3.1 too. That ends the list as well.
An exported project then does not run until its `.env` is renamed, so the true names need a flag. The ruling is to build it, since a secret that is sent cannot be called back.
