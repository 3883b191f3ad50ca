# A bad block in a small segment stopped the start

**Found by** the tester of the fixes to copies and catching up.

**Symptom.** One rotten bit in a segment of one block, as that of one ignored file, stopped `up`, and `export` wrote nothing.

**Cause.** A segment of which no block can be read is taken for [a disk that is away](passing-read-error-drops-last-copy.md). A small segment has only one.

**Fix.** Such a segment counts as damaged if another segment of the home can be read from the medium, and this one then fails again. For the ignored files, the synced store's segments count too.
If the ignored files cannot be opened at all, `export` [still writes the rest](ignored-keys-missing.md).

**Left.** A home whose only segment is that block still gives the error, which says what to move away.

**Test.** `TestBadBlockAmongTheIgnoredFilesStopsNoStart`.
