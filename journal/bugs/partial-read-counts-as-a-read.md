# A partial read counts as a read

Found by a model reading [the rule for stale saves](../stale-saves.md#no-excuses). A program that read the first bytes of another device's edited file, and then overwrote it, replaced the edit with no conflict copy.

**Cause.** The mount followed a process's reads only if something here was known to have an earlier version. Otherwise the first read counted, or the mere open if another process had read the file.

**Fix.** It follows them for every version from another device that is not its file's first.

**Cost.** Each process's first reading of such a file goes to the mount, and not to the kernel's cache. It was not measured. Version control and a unit's own files are exempt.

**Left.** Any read of a first version still counts, and so does opening a file to read and write it. Most files have one version, and would all lose the cache.

**Test.** `TestReadingAPartOfAnEditedFileIsNoReading`.
