# A second moved copy replaces the first one's edit

Found by a model testing `get` and `put`.

**Symptom.** A file is got twice. Both copies are moved, edited and put back. The first edit is then only in history.

**Cause.** The ledger of local copies knows a moved copy only while it is untouched. An edited one looks like two new files that take turns at one path, where the manual promises that the later replaces the earlier. The first `put` became the device's note, so the second seemed to start from it.

**Fix.** The ledger counts the copies of a path that have been got besides the first. While one is still to come, a `put` of an unknown file takes one off, and leaves the device's note alone. So does any `put` of a known copy.

**Tried first.** The note stayed for good once the path had been got. After one `cat`, or a `get` of the whole folder as a backup, a script that puts a new temporary file then left a conflict copy at every run,
and one that puts two files by turns had the first skipped. The manual promises neither.

**Cost.** At most one spare copy for each `get` to a new place, and only where unknown local files are put one after another.

**Left.** Copies that were made with `cp` or `cat`, or got to one place and both moved, are not counted, and got [a rule of their own](second-unknown-copy-replaces-firsts-edit.md). A moved copy counts as made from the device's last `get` of that path, which may be a later one. Going by the first would give each `cat f > x; put x f` a spare copy.

**Test.** `TestEachOfSeveralEditedCopiesIsKeptThoughItHasBeenMoved`.
