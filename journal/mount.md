# The mount's inodes

## The problem

The kernel caches an inode's size and pages, and programs hold inodes open for days. Another device can
replace the file at any moment. A write must replace the version that its program opened, a reader must
not get half of one version and half of the next, and the change must still show at once.

## One inode, updated in place: rejected on paper

This is what network file systems do, and `tail -f` would follow another device's appends. But the
update cannot be made atomic. Invalidation is a separate message, so for a moment the kernel has the
old size with the new bytes. It takes the offset for `O_APPEND` from that size without asking, and maps
programs by it. An open SQLite database would read a mix of pages. And two handles that opened different
versions would share one page cache, so a save could not say which it replaces.

## New bytes, new inode

A version from elsewhere is treated as if it had been renamed into place, which programs already cope
with. The old inode keeps its version pinned while it is open, and a save through it names that version
as its base, so the conflict needs no special case. Nothing about an inode changes behind the kernel's
back but its mode and times. So pages are kept across opens, and names are cached for a minute.

Notices to drop a name are sent from a goroutine of their own, so there is a short gap. `open` closes
it by checking the folder and answering `ESTALE`, on which the kernel looks again. Missing names and
listings are never cached, so a new file has no gap at all.

go-fuse's `fs` package keeps its own tree of inodes, which forgets the name of one that is replaced. We
need that name for the late save, so we use the raw interface.

## What "close" means

Saving at every `FLUSH` is wrong in two ways. A shell runs `echo x > f` as open with truncation, `dup2`,
close, write, close, so the first close would send an empty file to every device. A file that has only
been made or emptied therefore waits for `RELEASE`. That comes after `close` has returned and cannot
report an error, which is why written data does not wait for it. The second way is in
`bugs/child-process-saves-half-a-file.md`.

SQLite in WAL mode with `synchronous=normal` commits with neither close nor fsync. So `lockbox sync`
saves open files first, and `status` counts them. A timer that saved them all would publish half-written
files, so [only appends are saved that way](open-files.md).

## The stale buffer

An editor closes a file after reading it, so nothing is open when the other device's edit arrives. The
mount remembers the version last opened under each name. The hard part is that editors save in several
ways, and some of them look like something else:

| Save | Taken as a save over the unseen version when |
|---|---|
| rename over it | always |
| open and truncate, or overwrite | none of the unseen bytes is left; so `>>` and a patch are no conflict |
| move it aside, or remove it, and make the name again | the name returns within a minute; the version is then put back beside it |

The third row is vim's default. Without it the other device's edit ends up in `f~`, which vim deletes.
`TestStaleBuffer` has eleven such sequences.

### Which program saw it

One record for each name let `grep` excuse an editor's stale save. Now each process has its own. Many saves are made by a process that has read
nothing, such as `mv`, so a record also holds five ancestors, and a save uses that of its nearest relative. Keying by session would not
part an editor from the search that it starts, and keying by executable would not join `cat` to `mv`. One case cannot be decided: a shell
whose children read the file twice looks the same whether or not it kept the first answer. The later read counts.

A race lost saves too, up to 30% on a busy core: an open that got a version just as another took the name was not recorded. The same race
could give "not found", because the kernel repeats an open only once, and the version was then sought in history. The second lookup now holds on to it.

### Across a restart

What was opened used to be known only in memory, so an upgrade or a crash of the daemon under an open editor
[lost the conflict](bugs/restart-forgot-the-stale-buffer.md). Only the last of these was built.

| After a start | Why not |
|---|---|
| Take every overwrite of an unread version from another device as a conflict | `cp` or a build over files that were made elsewhere would double each one. |
| The same, only for versions that arrived since the start | Misses an edit that came just before the stop, and still doubles files that nothing here ever read. |
| Write the table out at a clean stop | A crash is the restart that nobody prepares for. |
| Append a sealed record when a name's opened version changes | Chosen. It gives the same answers as a daemon that never stopped. |

Records have one size and hold a hash of the name, so the file shows only how many there are. They are never
synced: what loses the page cache ends the editor too. A start drops what exited programs opened over 30 days ago, since nothing else would
clear those that another device deleted.

## Saving a large file by rename

The new file has no base, so all of it was stored and sent again. Waiting for the rename is too late.
The mount guesses that a new large file resembles the large file last read in its directory, and offers
that one's chunks for reuse. `TestSmallEditOfALargeFileSendsLittle` covers `sed -i`.

## A kill during an invalidation

Twice in the outside check, a killed daemon never ended. To drop a name, the kernel takes its directory's lock. A program held that in `fsync`, and waited for the daemon. The daemon's last thread
waited for the lock, and kept `/dev/fuse` open, so the kernel never failed the request.

| Option | Verdict |
|---|---|
| Send no notice while a request for that directory is unanswered | A request can take the lock between the look and the write. |
| A watcher that aborts the connection through `/sys/fs/fuse` | That is not mounted in containers. The watcher's pipe stays open too, so it would have to poll. |
| A thread with a clone of the device | The clone keeps the connection alive for the requests that nobody has read. |
| **A process with a clone** | Chosen. The daemon's death fails the requests that it had read, and the helper fails the rest until its write returns. |

The helper starts at the first such notice, which waits about 20 ms for it on a busy machine, and stays. It has 3.2 MB of memory of its own. Notices about attributes take no such lock, and are written directly.

**The hang itself was not reproduced.** `TestKillDuringAnInvalidationLeavesNothingStuck` freezes the daemon until it finds a thread in that wait, which took up to 30 saves, and then kills it. Without the fix, over 50 such
kills all ended at once, so this kernel seems to let a kill end that wait. Why the two in the check did not is unknown. The test therefore also requires that no thread of the daemon is ever found there, which is what fails
without the fix. A helper that is killed together with the daemon can still be left waiting, but it holds nothing of the home.
