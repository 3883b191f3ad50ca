# An export that is brought back sends ignored files

**Symptom.** `put` of one of an export's directories sent what a rules file above it covered. `cp -r` onto the mount sent what only the export's list covered.

**Cause.** The list has only what the export's rules do not cover, and `put` read no rules file above what it was given. The mount did not know of the list.

**Fix.** Every export with ignored files gets a list, if only of a comment, which marks its top. Below such a mark, `put` and the mount apply the list and every rules file from there down. A program that copies one file has that one ignored too.

**Not taken.** Heeding every rules file above a `put`. One that was left in a home directory would then keep back files that the user believes to be synced.

**Cost.** A copy onto the mount looks for a list once in each directory of its source, and once in each above that.

**Left.** The mount finds a source among the files that the writing program has open. `tar` in a pipe and `rsync` have none there.

- For a part of an export no fix can exist. Two runs give the mount the same calls, names and bytes: one brings `d/own.env` from an export, and the other from a directory where nothing ignores it. The second must sync. The only mark that would travel is in the name, and an export that renames `.env` restores no project. An extended attribute is dropped by both programs by default.
- For a whole export one can: the list arrives too, and young files could wait for it as they do for rules. But it is itself ignored, and rules come only from synced files. That was not built.

A model that did not write the first point has read it, and agrees.

**Test.** `TestAnExportWithTrueNamesIsBroughtBackByPutOrCp`.

That was [closed by marking the names](export-sends-ignored-files-by-tar-or-after-links.md).
