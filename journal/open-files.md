# Files that stay open

## The problem

A write became a version only at `close` or `fsync`. A log that got a line every 0.1 s lost all 120 lines to a kill, and no peer
had seen one. A write through a mapping on a full disk was dropped at `munmap`, where nobody can be told, and `sync` then succeeded.
And an open SQLite database lost its name to another device's version, so its log was replayed into that one.

## Making writes durable

Only the last was built.

| Option | Why not |
|---|---|
| Save every open file on a timer | Other devices get half of a rewrite whenever its program pauses. |
| Save it under a hidden name | It still reaches them, in `ls` and in history, and each needs cleaning up. |
| Keep the chunks in the store, with no version | The best in cost, since nothing is written twice. But the store keeps only what a version or a running process holds, so it needs a new kind of root. |
| Versions for appends, and a local draft for the rest | Chosen. |

Every prefix of a file that only grows is a state that its program meant to be read, so those become versions. A new file counts as
growing, unless a file has just left its name: that is how vim rewrites. A draft is a sealed log of the changed ranges, which is
removed once a real version is on the disk.

What recovery should do with a draft was the harder choice. Giving it the name is what a local disk does, and is right for an update,
such as a disk image's. For a rewrite it would replace a whole document with half of one on every device, so that goes beside.

The kernel holds mapped pages for 30 s. Invalidating the file would fetch them, but empties a database's cache each time. `syncfs` sends
only the dirty ones, so the [helper process](watchers.md) calls that every other second while a file is open for update.

**A miss.** A draft doubles what is written, which for a large copy over an old file could fill the disk. So drafts wait while a file takes
over 64 MiB a second. A kill then loses those writes, and the program sees an error. The third option would close this.

## A save that fails

The kernel offers a mapped page once. If there is no room for it, it stays in memory, and the file outlives its last handle until
a save works. The first idea, to keep every failed save, is wrong for a copy that was too large: its first part would hold the disk full,
and then replace a whole version. So a rewrite whose program was refused a `write` is still dropped.

## Databases

A file that is open for writing now keeps its name. That alone makes the reported case pass, but the other device still has a window
with its own database beside our log. So saving `x-wal` or `x-journal` first saves an `x` that has been overtaken, and another device's
log is hidden from such an `x`. `TestOpenDatabaseStaysSound` reads the database in that window. At first `x-shm` did so too, and brought back an empty database without its log.

With a WAL database open on both devices, the guess was that the first to close would be left with its own database and the other's log. A rule that
took the name back was written, and its test showed that this does not happen: SQLite closes its log before it removes it, and so removes the other device's.
Each device ends with a sound copy (`TestDatabaseOpenOnBothDevices`).

**A miss.** Until the second device commits again or closes the database, its commits are in its open log and in that log's history, and under no name. Nothing
in a version says which database a log belongs to.

## The manual's other caveats

| Caveat | Outcome |
|---|---|
| `(a; b) > f` made two versions, and so did a child that inherited a file open for update | Fixed. Each request names its thread, and only a close that can be the last one saves. |
| Another program's read excused a stale save | [Fixed](mount.md#which-program-saw-it). |
| A restart forgot files opened over 30 days ago | Fixed, for programs that still run. |
| Set-id bits survived a write; a cached name ignored a lost search bit | Fixed. The names are dropped just after `chmod` returns, since the kernel holds the directory's lock until then. |
| A directory's time ignored other devices | Fixed. It is not stored, or each save would make two versions and directories would conflict. |
| `tail -f` stays on the old file | The alternative is to change an inode under its readers, which [mixes versions](mount.md). |
| A deletion returns before it is signed | No loss: no file system promises a deletion across a crash without `fsync`. |
| `sync(1)` does not reach the mount | The kernel does not pass it on to an unprivileged FUSE server. The five seconds bound the harm. |
| `fallocate` reserves nothing | Each version is stored anew, so no reservation could cover later writes. |
| Locks are local | Devices must work apart. |
| Plaintext can reach swap | Other programs' memory holds it too, which no file system controls. |
| Clamped times, ignored groups, unseen holes, no access time | Allowed by POSIX, and as on other file systems. |
