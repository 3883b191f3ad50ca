# Hard links are local

## The problem

In formats 2 and 3 a version listed all of its file's names. Devices merged those lists, so a version also had to list the names that it had lost, and a rank under each name.
Every planner then had a second case. Thirteen of 0.2.1's known issues were about links, four of them losses or leaks, and so were the simulator's last failing seeds.
The random test of `rules/folder` needed three kinds of allowance to explain what a change did to its own device's view.

A prototype ran 14 real uses, from `git clone` to a maildir. Refusing links broke five. A plain copy broke a local `git clone`, which compares inode numbers.
A copy with the same number broke none, but would silently stop sharing writes. So links must be real on the device that made them, and need be nowhere else.

## Where the device remembers them

| Option | Why not, or why |
|---|---|
| A sealed file beside the store, listing sets of file ids | A link is then two writes, which a kill can part, and each link costs an fsync or a log with its own recovery. It needs rekeying, and a backup can set it back alone. Not built. |
| A field on every linked version, added to the source by a touch | `git clone` would change the repository that it reads. Another device's move replaces the touch, so the field would have to be a list that devices merge: the old problem again. Not built. |
| **A field on the new name's edit, which names the source's edit** | The link is one version, sealed and durable as any is. The source is not written. Only the author's index heeds the field. |

Membership is computed, and never updated: files are linked while their edits name one inode and they look alike. Another device's edit has no such field, and its `chmod` makes the file look different, so both part a name
with no code for that. A move leaves the edit standing, so it parts nothing. A write goes to all names in one change.

`put` replaces one name, as a rename does. The mount already gives such bytes a new inode.

## Links and ignore rules

The kernel does not say by which name an inode is written. So one inode cannot have an ignored name and a synced one, and such a link is a copy.
It used to fail with `EXDEV`, which `tar` and `cp -a` do not recover from.

- **A wrong guess:** that a link from an ignored file to an uncovered name could be synced at once, like `cp`. `ln -f a.env b.env` and `rsync -H` link to a temporary name first, which no rule covers, so that would send the secret.
  The copy therefore stays ignored until its program ends, and is judged by the name that it has then. After a crash it stays ignored, and `status` says so.
- git refuses a link whose inode number differs. The thread that made the copy is shown the source's number once. Showing it for good would make `diff` call two different files the same.
- Names can still part while they are open. An open for writing is answered once with `ESTALE`, so that the kernel's second lookup tells the name.
- A copy's rules may come to cover a linked name that has yet to leave. It is parted before the next write to any of the names, and not only when the copy ends.
  Two writers of one inode cannot be told apart afterwards, so a second one parts a name that has replaced a file of a running copy, even before the rules have come.
  Parting at the move itself passed the same scripts, but would silently break `ln -f` over any file in a new directory.

## `ln` during remote edits

About 1 link in 100 failed with `ENOENT` while another device saved the source 25 times a second. The kernel refuses an inode whose count has fallen to zero since it looked the name up.
ext4 does the same against a local rename, in 9,192 of 136,636 tries. There were three ways to zero:

| Cause | Change | Failures left, of about 9,000 |
|---|---|---|
| Telling watchers that the old inode is deleted, or unlinking its last other name | For a second after any link, that event waits, and a lost name still counts in answers that no program sees | 13 |
| A lookup is answered between an unlink and the kernel's own subtraction | That name still counts too | 0 in one run, then 2 and 6 |
| So is the touch by which watchers hear of the new file | Likewise | 0 in two runs, of four rounds each |

A program that stalls for over a second inside `link` can still meet it. No test in CI covers this, since a busy machine does just that.

Later, on a busy machine, one link in seven to ten failed. The mount still refused none of those traced. Counting one more in every lookup, or in every answer to the helper, changed nothing.
Ten more in every answer gave no failure in 692, so it is probably a program's own `stat` that gives the kernel the true count. That must stay true.

The kernel takes nothing from an answer that a notice has overtaken, and still gives it to the program. So the mount now sends a notice just before it answers a request for such a file's attributes.
Without it 91 of 585 links failed, and with it none of 397. Ten more in the hidden answers alone, or telling no watcher, had changed nothing.

## Old versions

A file with several names is split into carriers, one for each name and side, before any change is planned. No planner ever meets one, and until then the folder shows all the names, so an export or a full disk loses none.

| Option | Why not |
|---|---|
| Split only the file that a change touches | Plans cannot be run twice, and each would need to know of files with no version of their own. |
| Echoes | An edit of one echo ends all echoes of that version, so editing one name would delete the rest. They are also forgotten with history, after which a late device's split would bring deleted names back. |

Carriers already had the needed rules: devices that split apart write twins, and a cut outlasts history. A carrier lists its origin's forebears, so that an edit from a device that upgrades later replaces the earlier split and makes no conflict.
Reasoning found one loss before any test did: splitting a carrier again put the new one at the place that was being cut.

### Spare names

An old device's deletion names the versions that were split, and not their carriers. And a carrier has its edit's date, so an undo or `restore --at` took a later name to be as old as the bytes.
Now a carrier lists its file, and the versions that gave it its name. It is struck if those have been replaced by anything but a split, and history says which move first had the name.

| Option or guess | Outcome |
|---|---|
| The deleting device cuts the lost names as it upgrades | Not built. It needs history for a deleted file, and a cut would also take a name that a third device had linked again. |
| Tell a split by its carrier | With no history that is a stub, and a later deletion of one name would pass for that of all. So a split has a cause in its header. |
| Only old devices replace what has been split | An existing test lost a name at once: a save also replaces the version that it began from. It no longer does if that was split. |
| Keep one of two twins | The one that is kept may be the spare. Those that list their givers all stay, and show as one. |

## The checks

The simulator's excuses for links and the random test's allowances are gone, and the simulator's edits now go through links. Seed 7410039742 passes, though its schedule has shifted.
Of 2,500 seeds around it one failed, in a scene that makes no links. All 14 real uses work.

`test/outside` used to find a rename undone in about one run of 100. It found none in 77. That alone proves little, but the cause that was suspected, a link's move outvoting a rename, no longer exists.
Its judge now requires that no write follows another device's link. The first form of that rule failed 2 runs of 41, because it also judged names that no link had led to.
Both times the file's last mark was a write that had failed, so it was probably a recovered draft. Those runs kept no record.
Of 45 later records one had such a name. The judge now traces a recovered draft to its file, and judges every name.
One run of 21 since then failed another rule, with no link in it. A device listed a file whose content had yet to come, was cut off, evicted its author, and so stopped listing it.
The file had been synced with a third device meanwhile, and was not lost. Both that behaviour and the rule are as in 0.2.1, and neither has been changed.

Homes of 0.2.1 with 180 linked names upgraded whole on an offline cache, on a full disk, and through 25 kills. Linked SQLite databases kept every commit in both modes, also through a kill,
and a local clone's repository forked soundly.

## What it costs

- A write saves a version for each name, and finding a file's links reads each of them. The limit of 400 names stays.
- git and mail programs rename by a link and an unlink, which is now a new file and a deletion. History lists the temporary name, but counts no room for it.
- A device with a cache fetches a file before it links it, since the new name is a save. With no holder in reach, the name rests on the synced version, as a copy in the trash does.
  A half-sent file has none, and `ln` at first failed there. A link replaces nothing, so it is now written without its bytes, and is pending until they come, as its source is.
- Joining again parts links, because the device has a new id.

## Returns and upgrades

Four faults in what a returning or upgraded device brings along were closed with these tools.

| Fault | Fix | Left |
|---|---|---|
| A file that came back stayed as a conflict copy of its own descendant, once history had lost the original. | The carrier names its original's file and dot in a field. It is struck when a checkpoint has forgotten that dot and a later edit of that file can be read. | If the file was deleted the copy stays, since it may be the last. |
| A desktop showed a conflict while an edit from format 1 was on its way. | A carrier replaces nothing by name, so it passed for a new file and was listed early. One that follows another carrier now waits for its content, as any edit does. | |
| A device of 0.2.0 brought back a deleted large file. | Only format 2 forgot saves that it had given up, and no upgrade removes that format's marker. A store without it has no such saves. | A store that once had format 2 still brings back such a file from before its upgrade. A second reading agreed that nothing on any disk tells the two apart, so it is [a limit](../docs/limits.md#files). |
| A file that only two evicted devices of 0.1.1 had did not come back with the one that had received it. | In such a store, a large forgotten file also comes back if its author is no member. | So does one that was deleted. Nothing tells the two apart, and a spare file is the safe error. |
