# A save replaces only what its process has read

## The problem

A stale save is made from an old version of a file, and lands on another device's newer one. The mount guessed which version a save was made from: by the program's last open,
or its parent's, or a sibling's, with exceptions by time, and by lock owners for callers that have no process id. Four scripts lost an edit to those guesses:

- `grep f; cp stale f`: the sibling's read excused `cp`.
- The same with `mv`, from outside the device's container.
- A file dialog sniffed the type, and that open counted as a reload.
- The guess landed on a version that had become a conflict copy, and the save replaced the copy.

## The rule

Package `rules/stale` decides. A save replaces the version if the process that *wrote* its bytes had read all of that version before, or if it contains the change
from every earlier version that this device is known to have had, or else from the last one. Otherwise it replaces nothing at all, and so can never hit a copy.

| Option | Outcome |
|---|---|
| The bytes alone | On this project's history a prototype caught 1,367 of 1,367 stale saves, and made a needless copy for 22% of fresh ones. |
| The process alone | A copy for every `cp` of an edited copy, and for every save from outside a container. |
| Both, for every version of another device | `echo x > f` makes a copy of a file of which this device never had another version, though nothing can be stale then. |
| Both, once an earlier version was read or written here | Chosen at first. |
| Both, once there has been an earlier version | Chosen: [see below](#copies-that-the-mount-did-not-see-taken). |

Going by the writer, and not by who renames, is what lets `sed f > new; mv new f` pass without any rule about parents.

## What it took

- **Seeing reads.** The page cache hides them, and read-ahead turns a sniff into a whole read. Only while a process has missed a version does its open bypass the cache (up to 512 KiB) or drop it.
  All other opens count at once, and cost what they did.
- **Small files.** A sniff of 4 KiB takes in all of one. So one block, with no second read to find the end, does not count for a process that holds an earlier version.
- **Two halves.** `rm f; cp x f`, which is also `mv` from another disk, was judged when the new file was made. It is now judged at that file's first save, when there are bytes.
- **Version control.** `git status` reads a file, and a later `git checkout` replaces it by its index. Three programs are named for that.
- **Lock owners** could say which caller in a container has read a file. They were dropped: a new process may get a dead one's, and that would now excuse a save.

## Two bugs of names

A new file took the id of one that had been set aside in the last minute, so that edits made apart stay at the name. Another device's rename of `log.1` then took the new `log` along.
Now that takes the same process, or a throwaway name such as `f~`, and the new file's count of moves outranks such a rename. For a throwaway name the rename is then undone, and nothing is lost.

Among versions of equal rank, one that has bytes now comes before an empty one, whatever their times.

## What it costs, and what is left

- `cat f; echo new > f` after another device's edit makes one spare copy. So does a build that regenerates a file which the other device regenerated last.
- Outside the device's process ids, an edit of the very lines that the other device changed makes one too.
- A file that was read here and then edited elsewhere is not served from the page cache to a new process.
- A process that has found a name empty counts as knowing an empty version. Only memory has that.
- `test/foldersim` drives package `files`, where a caller names its base. It has no processes or reads, so the rule has a property test of its own.

## What a second reader found

Two devices took five turns with each of 22 ways to edit, and a stale copy was put back in 28 ways, with history on and off.

| Finding | Outcome |
|---|---|
| Each device ticked another item of a list. Both had added and removed the same lines, so the stale save replaced the edit. 0.2.1 kept it. | The version must now also lie on a shortest way of edits from the base to the save. |
| An emptied file "contained" a deletion. | An empty save contains nothing. |
| A second `:w` in vim left a conflict copy of `f~`, a name that vim had once found empty. | A process that moves a file takes along what it knew of it. |
| Backups that are kept, as by `sed -i.bak`, got a copy at each turn. | A later version of a file replaces an earlier one under its backup's name. |
| After `rm f`, a kill while the new `f` was in a draft left the edit only in history. | The keeper judges such a file before it drafts it. |
| With history off, the deleted version is gone before the second half comes. 0.2.1 does the same. | Fixed below. Keeping it open, if it has left history just after the deletion, saved three of five ways. `install` and `mv` still lost it. |
| An overwrite in synced pieces counts as many updates. A read by `lockbox cat` leaves no sighting. 0.2.1 does both. | Fixed below. |
| Builds by turns copy each output, as in 0.2.1. | Left. An exception for compiled formats would also excuse a patched stale copy. Ignore the outputs. |

`rsync` in five modes, `cmp` before `cp`, and a move away and back kept the edit. 0.2.1 lost it in each.

## Copies that the mount did not see taken

Three losses had one cause: the mount took what it did not know as leave to replace. It had no sighting of a read by `lockbox cat`, no bytes of a version that history had dropped, and no memory of a file's earlier synced pieces.
Now an earlier version counts as read, and an unread one stays at hand until the whole save has been judged.

| Part | Chosen | Not chosen |
|---|---|---|
| Who has had an earlier version | Anybody may have. That is presumed when a file is about to change, so reads keep the page cache. | Sightings from the API miss `export`, a device with no mount, and a stick from another device. A `get` of a million files would write three million. |
| History is off | The replica keeps an unread version for 70 seconds, unless it is purged or the disk is full. It is told before the deletion. | ad99a97e looked after the deletion whether the version had gone, which races with the thinning. |
| Synced pieces | The writes of one open file add up, and are judged when they cover the missed version. A write-only program that goes on from the start is judged at its second piece, since a kill may come. | Judging the first piece would make a copy for each synced patch of a header. |

Two mistakes showed in tests. Early pieces often change no byte, and a copy with the same bytes as its file merges into that, so the next piece replaced both. And presuming at every rename made a copy for
`mv n.db other.db` and a new `n.db`. Now only a backup's name counts there.

The cost is one spare copy when a program overwrites, unread, a file that another device has saved twice. Two of the mount's tests expected none there, and now expect it.
Under a presumed version a mere open counts as a read. If the first pieces changed nothing, the copy is named for this device.

At first `rm` recorded that presumption under each of a file's keys, with a write for each. Now only the vacancy has it. The first decile of 1,500 deletions took 154 to 248 µs before, 162 to 184 after,
and 145 to 165 with no presumption. Those are three runs of each by turns, at a load of 170.

## A file with one version

`echo x > f` makes the same calls whether its user means to replace `f` or has never heard of it. So the mount goes by whether they can have heard.

| Option | Outcome |
|---|---|
| Always replace | Two programs that make one name keep both files if they are a moment too close, and lose one otherwise. |
| Presume an empty version of every file | `mv draft final` and `cat f; echo x > f` get a copy, however old the file is. Two of the scripts that use the mount failed. |
| Do so for newly written bytes, if the file is under ten minutes old and nobody here has read it or listed its directory since it came | Chosen. The age is from the save, since every file arrives just as its user sits down at a device that has slept. |

Eleven tests made another device's edit by such an overwrite, and now list the directory first. An indexer's listing excuses a save too.

A tester found that `install`, and `mv` from another disk, still replaced such a file, since they delete it first. A deletion now leaves the same doubt for the save that follows.

## rsync

`rsync` replaced such a file too, and we blamed its opening the old one. That was half of it. Between machines it also reads the old file, to send only the difference.
The process that writes has then read all of the version, so a stale copy replaced *any* edit, however old. A test with `--no-whole-file` and a file of 80 kB showed that.

| Option | Outcome |
|---|---|
| The first open of another device's file counts only once it reads | Chosen. Nothing of that file is in the page cache, so seeing the read is free. Alone it cannot help with `-c`, a delta transfer, or the listing of `--delete`. |
| Tell by the calls | Read the old file, write a temporary one, rename: `sed -i` does the same. |
| Never count what `rsync` reads | Fetching a new file with it, editing that and sending it back would make a copy. |
| When `rsync` saves, leave out what running `rsync` processes have read, and never count its listings | Chosen. It is a second guess by a program's name, but a wrong one costs only a spare copy. |

## No excuses

Testers of 0.3.0 lost an edit in eleven more ways. In most, something other than the saving process's own reading had excused the save: a listing, ten minutes, one minute, a restart,
a backup's name, or a path inside a repository. So the choice under [A file with one version](#a-file-with-one-version) is reversed, and every file is presumed to have been empty first.

| Question | Chosen | Not chosen |
|---|---|---|
| What is owed at an empty name? | A record among the sightings, which goes when its version leaves history. | Asking history at each creation needs no record and outlasts a power cut. But it reads every version that the name has had, and a lock file has thousands. |
| A directory that is moved aside | It is judged when its files are deleted, against what has their old paths. | Judging at the move gives `mv 2026 archive; mkdir 2026` copies of files that are still there. |
| A backup under any name | The bytes: the process saves what it read under another name, or its save is nearer to the old version. | "It has another file open for writing" is true of any large editor, and misses a program that reads first. |
| Which version is a copy from? | Any in history to which the save is as near as to the current one. | To contain the change from every version, a save could never edit a line that history has seen added. |
| Who is a unit's program? | A process that has read one of its markers. | Names of programs miss libgit2 and all that embed LevelDB. |

Two guesses were wrong. Lifting the exemption for `cp` did nothing at first, since the folder had every save in a repository replace its rivals. And LevelDB moves `LOG` before it reads `CURRENT`, so scratch stays exempt.

These are the conflict copies after six turns on two devices, in one run each:

| Way | 0.3.0 | Now |
|---|---|---|
| vim in three modes, `sed` in three, `perl -pi`, an append, two ways to edit a copy and move it back, SQLite | 0 | 0 |
| git's commit, checkout, merge, stash and gc; switching branches in a clone; Mercurial's commit and update | 0 | 0 |
| `cat f; echo > f`, `rm f; echo > f`, or `git reset --hard` with nothing read | 5 | 5 |
| `mv f f.1; echo > f` | 4 | 5 |
| `ln -sfn` | 0 | 5 |

`rm -r` of 3,000 files of another device took 2.27 s before and 2.32 s after, and making them again 3.80 and 3.63 s, at a load of about 100.
A tree that another device made, and that is deleted and made again here, now gets a copy of each file that differs, for as long as history lasts.
git's sightings no longer expire after 30 days, or a pull would copy each file of an old clone.

Left: with history off, a deleted version is gone after 70 seconds or a stop. The records are not synced, so a power cut can lose one. Moving to the trash leaves none.
A process that opens a file which has no sighting of an earlier version, and reads only a part, still counted as having read it. That is now so [only for a first version](bugs/partial-read-counts-as-a-read.md).

## A second reading

A recorded load demanded no copy when a long-lived client reads each version and writes an unrelated line over the last. A test demanded a copy when an editor reads the last for a backup outside the folder, and saves its old buffer of one changed line.
Their calls on the mount are the same, and we took that to mean that no rule could serve both. So units got the one answer and other directories the other, and each was wrong for somebody: 5 of 12 recorded runs had a spare copy, and a unit lost the edit.

But the editor has *written* its backup, and the client has written nothing. Linux counts each process's written bytes, wherever they go, in `/proc/PID/io`.

| Option | Outcome |
|---|---|
| Go by units | As above. |
| Look for other open files at the read | Misses a program that reads first, as the test's does. |
| A second reading never counts | An editor that reloads gets a copy whenever its user goes on with the other device's line. |
| It counts freely only if the count has grown by nothing but the save | Chosen. A backup, a question to the user and a message to another process all raise it. |

Any other process must now show that it saved from the new version. Lines are too coarse for that, so its save must have most of the words that were added. Before, a tie went to the save, and so did a file that was too large to compare.

One case is left, and no rule can close it. A process that reads the version again, writes nothing anywhere, and saves a text with no line and few words of the old one makes exactly the client's calls, to the mount and to all else. It has read all that it replaces.
A backup that is written through a mapping is not counted, and falls under this too.

We first asked for a copy whenever the new version's bytes were not at hand. A cache drops what it has just read, and one run in eight then had a copy inside a unit. There the reading is still enough.

The cost is a spare copy when a program that stays open reloads a file and then rewrites most of the other device's change, or reloads a compressed file or one of over 8 MiB. Outside Linux no process counts as silent.

## One rule

Five known issues of 0.3.1 were excuses of one kind: a move among one process's files, a link that leads out of the folder, a mirror that only deletes, a moved local copy, and a deletion with nothing mounted.
The rule is now that whatever takes the place of unread bytes leaves a copy, outside any unit. A plain deletion goes to history, which [has a floor](history-floor.md), and gets no further guesses.

| Question | Chosen | Not chosen |
|---|---|---|
| Should a deletion of unread bytes leave a copy too? | No. | Each `rm` of another device's file would leave one. |
| What comes back beside a link that leads out? | The directory, as one conflict copy. | The prototype put each file beside the link under a name that spelt its path. That scatters a large tree, and by reading it dropped a repository inside, whose files come back only whole. |
| Where does the copy of a file that a unit's program owns go? | It stays inside, where git shows it as a branch to merge. | Copying the whole unit at the first such save was rejected [before](bugs/rsync-delete-of-old-repository-drops-commit.md). |
| Is an unknown local file a moved copy? | It may be, as many times as the path has been [got to another place](bugs/second-moved-copy-replaces-firsts-edit.md). | Always, once the path has been read: each `put` of a temporary file then left a copy. |

These are the conflict copies after six turns on two devices, in one run each:

| Way | 0.3.1 | Now |
|---|---|---|
| vim, `sed -i`, an append, SQLite, git's commit and gc, vim with backups in a marked unit | 0 | 0 |
| Editing a copy and moving it back; `rm -r` of the other's directory | 0 | 0 |
| `get`, an edit and `put`, also with the copy moved; `cat`, an edit and one `put` or two; two files got to one name | 0 | 0 |
| `echo > f` unread in a marked unit | 6, inside | 6, beside |
| `rsync -au --delete` of a packed repository over the other's | 6 | 6 |
| `mv draft final`, both the other's and unread | 0 | 6 |
| A link out of the folder in place of the other's unread directory | 0 | 6 directories |
