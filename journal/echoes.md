# Saying a version again without bringing it back

## The problem

A version on a forked chain, behind a damaged header, or denied by a false checkpoint cannot be passed on. Its holder writes a new
version with the same content, which replaces it. That new version is concurrent with any edit or deletion of the original that the
holder has not heard of yet, and an edit beats a deletion.

The first tests of these repairs showed it. In `TestForkedChainKeepsBothBranches` both deleted files came back. In
`TestFalseCheckpointDestroysNoFile` an absent device's edit got the text that it had replaced as a conflict copy.

## Options

Only the last was built.

- **Wait until every member has been heard.** One laptop in a drawer would then block every repair.
- **Have a replacement of the original remove the copy directly.** Heads would depend on headers that a checkpoint may have forgotten
  on one device and not on another, and two devices must compute the same checkpoint.
- **Strike the copy as a chore.** The copy, an *echo*, names its original. Whoever sees something else replace the original writes an
  ordinary strike. It costs 22 bytes in a repair and no row for an ordinary save. The file can show again until the chore is done.

## What went wrong

- The first build lost files. A repair also strikes again each stranded version that has been replaced. When a peer's echo had
  replaced it, that strike read as a deletion and ended every echo. Such a version is now left alone.
- The chore's author is honest, so a thief could delete through it, out of an undo's sight. History therefore puts the original down to
  whoever really replaced it, and not to the echo: `TestUndoSeesThroughAnEcho`.
- Saving again what an abandoned version replaced must outlive that version, so it is no echo.
