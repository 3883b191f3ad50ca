# Recording what was meant

## The problem

A deletion was only a list of versions. So `restore DIR` revived all that had ever been deleted there, and then tried to leave out the harmful part by name.
That knew SQLite and git. It revived Mercurial's journal, after which `hg recover` cut off three of four commits, and LibreOffice's lock. An undo's own changes looked like a user's,
so undoing a second device deleted a file that was older than both. About 100 lines of `together.go` and most of `leftovers.go` guessed these facts back.

## Where it is written

A strike has no sealed part, so the operation and its cause are in the header. A program's operation is a hash of its process and the run, which needs no state in the writer.
It costs five bytes on a change through the mount, and none on a lone save through the API. The price is that a disk shows which changes one process made.

We first meant to write the operation's start time, and have the writer end it at a pause. A process id is simpler, and leaves the rule to the reader, who can change it without a new format.

## What "as it last was" means

| Rule | Fails on |
|---|---|
| The operation that deleted the directory | `rm *; rmdir`, and `find -exec rm`, give an empty directory. |
| All deletions in the last minute | A push just before `rm -r` brings back git's lock. |
| The last deletion, in a directory that exists | `rm -r src; git status; restore .` brings back `index.lock`, and not `src`. |
| The operation, and before it those that only deleted, back to the last save | Chosen. A program that also saves there is tidying up. |

Two times remain, in `rules/sweep`: a minute's pause ends an operation, since a file manager lives for weeks, and separate operations join within ten seconds.
Either error gives a state that existed, the command lists it, and a second `restore` goes further back. A deletion from before format 4 has only the times.

A script that writes a report and deletes last week's makes the same calls as `git commit`, which writes a commit and deletes `MERGE_HEAD`: one process saves, and then deletes another's file.
Taking back the first is wanted, and the second starts a merge again. No rule on calls and times parts them, and one on names knows only some programs. A second reading agreed, so it is [a limit](../docs/limits.md#files).
The command names such files, and fails.

The random test found a fault that was older: when a restore's step ended between a file and the directory of which it was a conflict copy, the directory stayed deleted.

Git's lock came back once more, by another way. A version that is deleted while it is parked or waiting was filed under the name that it was saved with, such as `HEAD.lock`,
and its rename under `HEAD`. Both were part of the deletion. A restore now goes by the file's last name.

`--at` goes by the authors' clocks, which are what `history` shows. Times of arrival would be useless on a device that was off. It works by names, so it changes nothing outside the directory.

## Undoing two devices

A cause on each change is not enough. If L and then D overwrite a file, undoing L rightly leaves it alone, and writes nothing. Undoing D then brings back L's bytes.
With four edits by turns, neither order worked. So an undo ends with an empty strike that names the device and the dates, and a later undo looks through those changes.

A thief can write such a record too. It counts for nothing if its author is evicted, or is the device being undone, and it touches only files that this device has changed.
The simulator's seed 5833 showed a further case: an undo that had itself been undone still made a third take a current file. Now a record ends when its author is undone, and never condemns a version that shows.
At first a checkpoint forgot the strike, and only a row of the index kept the record. A rebuild lost it, and a device that was away until after the checkpoint never had it.
So checkpoints now list the last such strike for each pair of devices, as they list waivers. Signers must agree on that one, so its writer merges overlapping dates, where each reader used to.

An undo after a dry run deletes only the versions that were listed, and one that goes on by itself deletes nothing. Paths would not do as the key, since the undo changes them as it goes.
For the same reason it now lists its deletions before it writes. Listed as it went, the dry run and the real one differed, or hid a loss, in 17 of 500 random histories.

## The trash

| Option | Outcome |
|---|---|
| A move that loses to an edit made apart | A few lines for a file. But an edit follows its directory by id, so it does nothing for a trashed directory. |
| A move that lists what it saw, and a chore that moves the rest back | Needs a walk on every device, and history, restore and undo must each learn of it. |
| Copies in the trash, and a deletion | Chosen. Nothing else need know. Only this one was built. |

It costs a version for each file, and the mount waits meanwhile. No content is copied or fetched. The mount's nodes and the ignored files must be handed to the new ids.

## Local copies

A note has the file's id, and a digest for each attribute, so it grew from 40 bytes to 59. Following every rename would be wrong: a scanner that puts `scan.pdf` each day would
overwrite yesterday's, wherever it had been filed. So a copy that was never got follows renames only within its own tree.

`x (2)` cannot be turned back. Private-use characters, as Cygwin has, cover forbidden characters but not case. A table beside the copy is lost when a part is copied on.
An alias with a checksum of its name needs neither.

## A renamed directory

`put` saved a new file of a renamed directory under the old name. That was listed as a wrong answer, but its test showed a leak: the directory's rules had gone to the new name, so the copy's ignored files were sent.

| Tried | Outcome |
|---|---|
| Remember where each directory's item went | Rules and large files come in requests of their own, with no directories. So each item asks the notes on those above it, once for each. |
| Keep under the old name what a rule covers there, such as `/dir/key` | That makes the old directory again, and the next request sends secrets into it. |
| Save all under the new name, and ignore what the rules of either name cover | Chosen. Units go along, and are weighed by their old notes. A copy that has a unit under both names is refused it. |

The rules are also missing where the copy follows no rename, and where another device has deleted the directory. Saving them again was built first, for renames. It is gone, since an untouched copy
brought back a directory with nothing in it but rules. Now the command matches the copy's rules as it scans, and marks each item with the file that covers it. The device heeds that only if it lacks that file,
so another device's edit of the rules still counts.

## What a second reader found

| Fault | How it showed | Fix |
|---|---|---|
| Trashing an ignored file sent it, since that is a move from under its rule. | `gio trash a.env`, with the rule in a subdirectory | A move into the trash changes no side. |
| An undo made its suspect's deletion happen, and listed nothing. The deletion was waiting behind a half-sent file, which the undo deleted. Ransomware works in that order. | 3 of about 3,300 schedules, by the check that an undo does what it lists. It looked like a fault of that check. | The undo goes on for as long as the suspect's waiting changes take effect. |
| One save by a process, at any time, made all its deletions pass for tidying. `restore DIR` then said that history had nothing, where 0.2.1 restored. | `rmtree`, `mkdir` and a log file, in one script | A deletion is tidying only if it is of the process's own file, or follows its save within a minute. The error names the way round. |
| An undo listed a file under its old name, and a directory as removed, though another device's move kept both. | 1 of 2,500 schedules | The list goes by the move. |
| For a time before the upgrade, `--at` left out a hard link's further names, and an undo listed one as removed while it brought it back. | Homes of 0.2.1 | Both go through all of an old version's names. |

These held on real processes: trashing open, ignored and withheld files, a repository, an open database and linked files, also on an offline cache; `--at` back and forth over swapped names and kinds,
on a device that had been off, and on a cache with and without its holders; and three undos, each of the one before. Skewed clocks were not tried outside the simulator.

## What is left

- Taking a file out of the trash again makes a spare conflict copy if another device has edited it meanwhile.
- `--at` cannot name a deleted file of which history has dropped everything for want of room.
