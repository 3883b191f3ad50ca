# A partial read counted as a read

Found by a model reading [the rule for stale saves](../stale-saves.md#no-excuses). A program that read the first bytes of another device's file, and then overwrote it, replaced that with no conflict copy.

**Cause.** The mount followed a process's reads only if something here was known to have an earlier version. Otherwise the first read counted, or the mere open if another process had read the file.
A file that is open to read and write goes through the kernel's cache, whose read-ahead took in all of a small one.

**Fix.** It follows them for every version from another device. The first fix left out a file's first version, to keep the cache for most files.
For a handle that also writes, Linux's count of the bytes that the process has read must have grown by the file's size when it changes or closes the file.
A model testing that fix found that a program which kept the file open, as for a lock, could still rename another over it, or delete it and make another. The count is now checked then too.

**Not taken.** Going round the cache for such a handle is exact, but a database that maps its file and writes it with calls must see its own writes at once.

**Cost.** Each process's first reading of another device's file goes to the mount, and not to the kernel's cache. Running a file, version control and a unit's own files are exempt.
At a load of about 100, reading 2,000 small files again took 0.6 to 1.8 s against 0.6 to 1.0, and 100 MB 0.5 to 0.9 s against 0.4 to 0.7.

**Left.** A process that reads as much from elsewhere meanwhile passes that count. For a file of over 512 KiB, read-ahead may supply the last part.

**Tests.** `TestReadingAPartOfAFileIsNoReading`, `TestRewritingThroughAHandleThatHasReadAPartSparesTheFile`, `TestReplacingAnOpenFileOfWhichAPartWasReadSparesIt`.
