# Checkpoint undoes deletion beside new unit

**Open.** Found by a model testing 0.3.0 and its fixes. With history off, files that you delete come back with no conflict copy if another device makes their directory a unit meanwhile, and your device stays away until after a checkpoint.

**Harm.** deleted files come back, with no conflict. No bytes are lost.

**Cause.** the maker parks the deletions as late and copies its side. `copyLate` leaves a side that only deleted to its author. That hears of the founding under a checkpoint that has forgotten its strikes, so `isOdd` and `wentApart` (`!t.covered(...)`) take it to be behind, and the end shows. A fix needs the maker to copy that side before it ends the directory, or the deleter to remember its strikes. Neither was tried. The first would give a spare copy to every deletion that is half delivered. To put off the maker's copy would let the seal catch it, but a device that joined meanwhile would lack the deleted files.

**How often.** 2 of 2 runs, with history off on the deleter. With history on there, 0 of 3.

**Test.** [Its script](../../test/known/testdata/checkpoint-undoes-deletion-beside-new-unit.py) is expected to fail.
