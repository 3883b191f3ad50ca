# A second `cp -a` made a synced name an ignored one

**Found by** the tester of the fixes for copies and ignore rules. 0.2.0 does not have it.

**Symptom.** `a`, `b` and `z.log` are one file, and the rules cover `*.log`. After a second `cp -a` of the project, `a` is ignored and the other devices delete it. `cp` fails to link `b`.

**Cause.** `cp` deletes `a` and makes it again, so it is held. It links that to a temporary name, and moves this over the ignored `z.log`. A file that replaces an ignored one loses its held mark, and all of a file's names share that mark.

**Fix.** A held file with several names stays held, and the end of the hold judges each name, as in the first copy. If no rule covers the ignored name any more, that would send it. So the move gives `EXDEV`, and `mv` copies the file. A rule that goes later [needed another fix](second-copy-with-new-rules-sends-ignored.md).

**Test.** `TestHeldLinkOverAnIgnoredFileLeavesItsOtherNameToSync`.
