# A store made of many files is one unit

## The problem

Each file's winner was chosen alone, so after work apart the names led to a state that no device had. Six scripts showed it with real programs: LevelDB dropped
synced writes when a second device only opened it, `hg verify` failed, borg listed archives that it could not extract, and git called a branch merged that was not.
For git, 32 files mended what they could guess at. A model of 200 random histories still left 22 mixed states.

## How to store it

| Option | For | Against |
|---|---|---|
| One version whose content is a manifest | Conflicts, history and checkpoints see one file. | Fetching, caches and collection must follow references inside content. Every front end needs directories that are not in the tree, read under a lock that allows no I/O. |
| A unit version that lists its files' dots | The front ends see ordinary files. | Checkpoints, expiry and fetching must keep dead versions alive, and fetch them again. The conflict copy is a second, virtual tree, and LevelDB writes to whatever it opens. |
| **Stamp ordinary versions, and copy on conflict** | Nothing below the view changes. The copy is a real directory. | A conflict costs a version for each file, and copies are writes, which could breed. |

The first two were weighed, and not built. What decided was history off: the winner's saves retire files that the loser needs, so under any storage only a device
that shows a state is sure to have it. So let that device keep it.

1. Each version names the state that it leads to. States are never merged, so a name is a short line of runs.
2. A version that does not continue the state that shows is parked in the *view*. Making it wait in package `firm` would have blocked its author's `sync` for as long as a program here ran.
3. A device with a fork copies its state to a new directory, and deletes the old one. Copies cannot breed, since one whose state another includes is hidden and deleted.

## What the simulation found

`TestUnits` has two to four devices change a unit and its copies among partitions, power cuts, checkpoints, caches and holds, half of the time with no history.
After every frame and job, each directory must be in a state that a call has left. The six scripts passed at the first try, while 25 of its first 32 schedules failed.

| Wrong guess | What happened | Now |
|---|---|---|
| A device works on one line, so its old runs need no tags. | It also works in conflict copies. One line seemed to include another, and a whole side was deleted. | A writer is a device *in a directory*. |
| A parked version whose directory is not in the unit has been moved out. | Its directory was parked too, and showed as `lost-…`. With real git this put one side's object in the other's state, in 107 of 200 histories. | Every directory above it must exist. |
| A change is whole if its last version is there. | A power cut tore a `put`, and left its note. | The note waits for its parts. |
| A held unit with a fork can always be copied. | If a later copy existed, the new one was deleted at once, for ever. | It waits. |
| A replay parks what the run had parked. | It showed the other side, and parked the device's own. | Others' changes wait until the replay ends. |
| A deleted directory that still has files is written again, as anywhere. | In a unit that was being ended, it came back in another device's state. | Not there. |

`restore` and undo go by names, and revived the old directory in part. They now keep units apart.

Of schedules 1 to 400, one then hung: a rename waited for content while the test moved no frames. Such a call now times out.
In 200 random git histories on two mounts, every repository and conflict copy had just one side's files, and passed git's checks.

Ten commits at once on each of two connected mounts left 16 conflict copies, and several commits failed: the name went to the other side between two of git's files.
So a unit now keeps its name for a second after its last write, or until `sync`.

## A narrower unit for git

Over the same 200 histories on two mounts, 174 end in a conflict copy. With objects, and refs that neither side has checked out, merged by union, the count would
also be 174: `HEAD` is shared, so nearly all real work on both sides meets in the checkout. (That figure is computed from the two sides' files, and not from a build.)
Pushes to different branches of a bare repository would gain, but a union is unsafe beside `gc`, and it needs git's rules outside the table. It was not built.

## Looks

`git status` rewrites the index. Such a save is a *look*: it makes no new state, and of rival looks the one from the latest state wins.
`git checkout` writes the index first and `HEAD` after, so a device writes its looks again with its next real change.

At first the size told a look from work. That was wrong both ways: `core.untrackedCache` grows the index at a look, which made a conflict, and `git update-index --chmod` or `hg forget`
leaves the size, and could lose to a look made apart. So as the file is renamed into place, `unit/meaning.go` digests it without its times, inodes and caches, and the version carries that.
The verdict alone would have needed no field, but two whole states are also compared, under a lock that allows no reading.

## Cost

One run each, on two mounts of a machine with a load above 50, so only the processor time and the bytes mean much.

| | 0.2.1 | Now |
|---|---|---|
| A commit, in a repository of 3 objects | 36 ms of processor, 17.5 kB sent | 49 ms, 15.0 kB |
| A commit, in one of 10,000 | 35 ms, 15.9 kB | 49 ms, 13.3 kB |
| A plain save, before and after there are repositories | 0.64 and 0.93 ms | 0.67 and 0.84 ms |
| The first `put` of the large one | 1.4 s, 7.7 MB | 2.1 s, 8.2 MB |
| A conflict in the large one | 0.02 s, 1 kB | 6.4 s, 10.6 MB |

A commit's locks now pass through the private replica, which is the likely cause of its extra time.

## What a second tester found

All of it was on real processes. The simulation has one unit and nothing outside it, so it could not see most of these.

| Fault | Cause | Now |
|---|---|---|
| Of ten moves into, out of or between units, against work apart, five took files from the other side's state, and three left two devices different for good. | One id was in two states, and only one unit can park a version. | Such a move copies and deletes, as into a trash. `EXDEV` would have done for `mv`, but not for a program that calls `rename`. |
| Two stores that were copied to one name apart merged file by file. | A directory had no state until the change *after* its last marker. In order of names, LevelDB's `MANIFEST` comes last. | The change that makes a unit has a stamp. |
| `restore DIR` put Mercurial's journal backups and borg's old index into a living repository. | With no other deletion to take back, it took the program's. | It leaves what the program deleted at work, or has worked without. |
| A reader opened a LevelDB store of 154 files. The writer's later keys passed `sync`, yet showed nowhere else. With the writer lost and history off, no store had them with the earlier keys. | A large unit was never copied under its program. | It is tried at once, and again after pauses of 1 to 64 s. |
| `git clean` deleted the other side. | To git the copy was untracked files. | The mount has an unlisted link `.git` in the copy, which leads to the copy. A `.gitignore` would not stop `clean -x`. |
| `hg purge` deleted it too, and `git add .` recorded it. | Mercurial knows a nested repository only by a listed directory, which every `cp -r` and `rm -r` would then meet. | A listing leaves the copy out for the repository's own program, which can still open it by name. |
| `put` and `get` by turns made a conflict at every turn, of plain files too. | `get` reported a file that had gone from a unit with a token of an older length. The device refused all its notes. | The token has the present form. |
| An edit was left only in history if, while its device was away, the directory became a unit and had a conflict. | It has no stamp, so the device's state seemed to be one that a copy had gone on from. | What the copier has left in the old directory becomes a conflict copy. |
| The same still happened in 11 of 400 schedules in which the editor came back in the middle of the conflict. | It ended the old directory before it heard what the copier had ended, or made a copy of its own under the same state's name. | Two directories with one state are compared before either goes. If the heir has gone on, the device waits for its author. 0 of 800. |
| A copy with no marker changed its name at each arranging. | It took its own name for another directory's. | It knows its own. |

These held: thirteen steps of git by turns on three devices, one a cache, with worktrees, submodules, clones and `gc`; deleting, renaming or making anew a repository
against a commit; a disk restored before and after a conflict; a device that sleeps through a conflict and its settling; undo, `restore` and `restore --at` of git, Mercurial, LevelDB and borg;
an open database and ignored files in a unit that forks; homes of each older format upgraded apart; a writer lost during a large commit, backup or `put`;
`git status` and `hg status` in a loop while another device commits; and the manual's recipe.

## Two more ways to lack a file

| Schedule | Cause | Now |
|---|---|---|
| 109, after a power cut | The guess was that some marks were not durable. They were. Versions that can take effect only as a group were left to the end of a replay, while the device's own, which were made from them, showed at once. | The groups are sought before such a version. Doing that inside the replay's batch still failed, since a gap closes only between batches. |
| 239, the one failure in 300 after that fix | A checkpoint vouched for a part of a copy of which the device had only the header. So the copy's note took effect, and the gap closed with neither that part nor its successor. | The gap stays open until they come. Waiting only while a checkpoint is being fetched did nothing: this one lacked no header. |

## A deletion that an upgrade had yet to hear of

A device copies its units as it is upgraded, and an older deletion names only the originals. So the repository comes back.

de1434db dropped the copy if it was unchanged, the old directory had been deleted, and versions with no stamp had replaced all that it was made from. A tester then deleted repositories on 0.2.1, and restored them or put the same files back.
In two of four runs, every one of those vanished from both devices. Such a repository has the state of the other device's copy, so only one of the two is kept, and that one was dropped.

Looking for such a twin first would not do: the deletion can come before it, or a third device can be ending it for the copy's sake at that moment. So nothing may depend on the state that is deleted:

- An upgrade's line covers the version that made the directory. One that was deleted and made again is then no twin, but a rival with the same files.
- A device that drops anything for an unchanged copy first moves that copy to a further state. A deletion of the earlier state then forks, as against any commit.
- The copy lists its sources, and goes by an ordinary deletion once each has led to a strike, or has been forgotten by a checkpoint that knows of no copy. That needs only headers.

Both changes have lines that any device computes alike, so two that make one at once do not fork.

`TestAnUpgradeLosesNoUnitToAnEarlierDeletion` had a second reading. It was right in what it asked, but two things were weak. Random ids decide which twin is kept, so it would miss the loss in about one run of four.
And it no longer asked that anything stay deleted. It now makes two repositories again, and leaves one deleted. No test forces the race with a third device.

## What is left

[Seals](unit-seals.md) came later.

- A few faults still lead to [a state that no device had](units-under-faults.md#what-is-left).
- Another device's ignored files do not follow a directory that is moved into or out of a unit. They stay at the old path.
- `borg list` during another device's backup made a conflict. Both sides are kept.
- An undo does not reach back beyond a conflict or the upgrade, since the copy's files have no past. It names them and fails, and `restore --at` works.
- If a device is lost between sending its side and copying it, another rebuilds that side from history. With no history, only the changed files appear, after the eviction.
- An index that is over 64 MiB, of Mercurial's second format, or not on a cache's disk still goes by its size. A change to that alone can then pass for a look.
- A plain change that only adds files gets its conflict copy once the unit's maker has been met or evicted.
- A device that is merely behind when it is upgraded gets a spare conflict copy. Nothing in format 3 says that its state is an earlier one.
- A large change enters the view in one hold of the lock, as does all that has waited for a program.

## Which of those a design could close

- **A side whose only holder is lost, with no history.** The side is its changed files and the common ones. The survivor replaced some common ones before it could know of a fork, and history off
  means that it then lets them go. So those bytes are on no member. Keeping them until every member has been heard is history by another name. Sending whole states would make each commit cost the unit, and can be cut short too.
- **Changes from before a directory is known as a unit.** If both devices work apart while neither knows, each change is a plain save, and may have merged as one on a third device before any marker exists.

A second reader agreed on both, and they are in the manual's limits.

## A plain change and a unit that were made apart

Forking at every change with no stamp would be wrong: a third device can get the files of a `cp -r` after their marker. Only the unit's maker knows which it had.

| Option | Outcome |
|---|---|
| Copy the directory as it becomes a unit, as an upgrade does | Not built. Adding a marker would cost a version for each file, and end their histories. |
| List the maker's versions in the first stamp | Not built. That version is often replaced before it is sent, and in every stamp the list would cost too much. |
| **List them in a note of its own, the basis** | A device whose directory differs stamps its own state, which makes an ordinary fork. The maker parks what is not in the list, and copies its side. |

A directory that has a unit's name from the start, such as `.git`, needs none. `founding_test.go` has both halves: each side stays whole at every step, and a device that is only behind makes no conflict.

| Wrong guess | What happened | Now |
|---|---|---|
| A device that has all that its peers can give is not behind. | So has one that is cut off. Ten of 30 schedules made a needless copy, by this fault or the next. | A missing version proves a fork. An extra one does so only once the maker's headers are here. |
| A file of the basis that has another head was moved out. | That head was its own earlier version, kept while the later one was parked. | It takes a move that shows, to a place outside. |
| The basis can end with its directory. | Notes stayed parked for good, and with no history a late device would get only a stub. | It stays, like the note of the end. |
| The basis comes before the maker's copy. | In 2 of 120 schedules the copy merged with the plain directory. | The copy follows it. |
| A deletion names the version of the basis. | In 1 of 200 it named a later edit, which had been skipped. | Any deletion that the maker lacked counts. |
| Whatever shows in the unit is in its directory. | Another directory of its name merges with it until its own stamp comes, and that stamp was parked as late. | Only the unit's own directory counts. |

## A new directory with a unit's name

It is another directory, and in no basis, so the two merged. It now shows as a conflict copy, in the view alone. Two other ways were weighed. Stamping it would let it take the unit's name.
Renaming it would be for good, even on a device that had only yet to hear that it was moved away. A unit that is made of directories which had merged lists them in a note, and keeps them.

| Wrong guess | What happened on two mounts | Now |
|---|---|---|
| A directory that has lost its marker may merge again. | `rm -r` of the unit let the copy slip into its place. | Whatever has a stamp stays apart. |
| A plain change belongs to the unit at its path. | In a rebuild of the index the two merge for a while. The copy's files were parked as late, for good. | Only a unit's own directory parks them. |

## What fresh schedules and a third device found

Five of 560 fresh schedules of `TestUnits` failed.

| Case | Cause | Now |
|---|---|---|
| 7041 | A part of a `put` follows no earlier change. It replaced a version that was still waiting, so the change after that one found nothing skipped. | Such a part opens a gap. |
| 8123 | A file came after a checkpoint had forgotten it, and before even the header of its successor. | A gap stays open while the checkpoint has more to bring. |
| A deleted repository came back if two upgraded devices met before either heard of the deletion. | One copy was dropped for the other, which so moved to a further state. | It does not if both have the same sources. |

These held on real processes from 0.2.1: three devices that restore, remake or commit to a deleted repository before or after the upgrade, with twelve kills at each start;
a deletion that came after a checkpoint, or from the depot; and undoing two devices across a checkpoint, with a rebuilt index or a member on 0.2.1.

## A second reading of fewer foundings

11dfa50b halved the default seeds of the tests of founding, from 16 to 8, and gave no reason. A model that did not write it ruled that less strict, and put the 16 back.
