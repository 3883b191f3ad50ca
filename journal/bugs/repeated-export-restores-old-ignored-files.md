# A repeated export restored old ignored files, and some lost their names

**Found by** models testing the fixes after 0.4.0, which has neither fault.

**How it showed.** A nightly `export` to one directory was kept through the upgrade. A restore then gave `.env` the bytes of 0.4.0's last night, and the current ones came back as `.env.ignored-here-backup`. A name in Latin-1, or of over 235 bytes, came back as another.

**Cause.** [The marks](export-sends-ignored-files-by-tar-or-after-links.md) gave a file a second name in an export, and nothing removed the first. `put` turns no mark back onto a name that is there. The same followed `--true-names`, or a synced file's becoming ignored. And the mark was made by a function that cuts a name and drops stray bytes.

**Fix.** An export moves the copy under a file's own name to the marked one, and then replaces it as usual. If both are there, it sets the former aside. A mark now changes nothing else in a name. A name with no room for one is kept whole in `long-names.ignored-here-export/`, which `put` dissolves. A file in the folder that already has a marked name gets a second mark, since it used to take the place of its namesake.

| Option | Why not |
|---|---|
| `put` prefers the marked file | That is the stale one after `unignore` or `--true-names`. |
| `put` prefers the newer | A restore or a checkout gives a current file an old time. |
| A long name goes in the export's list, or in an attribute | A part of the export would lack the list, and many disks and archives drop attributes. |

**Cost.** One long-named file that is exported alone, into a directory, still gets a shortened name.

**Test.** `TestARepeatedExportRestoresTodaysIgnoredFilesUnderTheirOwnNames`, `FuzzAnExportedNameIsCoveredAndTurnsBack`.
