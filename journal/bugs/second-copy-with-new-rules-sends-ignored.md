# A second `cp -a` with fewer rules sent an ignored hard link

**Found by** the tester of the undone fixes for copies. It came with d4439b66, [the fix for a second copy](second-copy-unsyncs-linked-name.md).

**Symptom.** `a`, `b` and the ignored `z.log` are one file. The rule is dropped at the source, and `cp -a` runs again. `z.log` is synced, and so is what is then written to it.

**Cause.** `cp` moves a link to the held `a` over `z.log`, which stays held with it. The end of the hold judges by the new rules, and nothing says that the name was ignored.

**Fix.** Before the move, the path is added to the file's held mark, which a kill does not lose. That name stays ignored whatever the rules come to say. If the mark would grow past 4 KiB, the move gives `EXDEV`.

**Test.** `TestHeldLinkOverAnIgnoredFileStaysIgnoredWhenItsRuleGoes`.

**Cost.** One more change on the private side for each such move.

**Left.** From the code: if a directory above the name is renamed before the hold ends, the rules alone judge it. A name that the copy deletes before it links it has [a fix of its own](second-copy-sends-relinked-ignored-name.md).
