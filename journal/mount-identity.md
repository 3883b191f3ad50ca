# Links and inode numbers on the mount

[Files got ids](file-identity.md) in format 2, and the mount still took a file for a name with some bytes. `link` gave `EPERM`, which
stops a Maildir delivery. A file that was open here while another device renamed it was saved under its old name, beside the old bytes
under the new one.

## What an inode stands for

The obvious answer is the file's id, with a number made from it. But new bytes from another device need a new inode: the kernel caches
pages freely, and a reader must never get a mix of two versions.

| An inode's number comes from | Outcome |
|---|---|
| The version's id, as it was | Changes with each rename and `chmod`. |
| The first bytes of an id | The port to format 2 did this for directories. Ids count on from a shared prefix, so they got one number, and `rm -r` reported a circular directory structure. |
| A hash of the file's id | Two conflict copies share it. So do the old and the new bytes of a log, and `tail -F` reopens a name only when its number changes. Reasoned, not built. |
| A hash of the id and the content's sum | Chosen. It is the same under every name and after a restart, with nothing stored. |

The same hash finds a file's node from any name, which is all that a hard link needs. A write here changes the hash and must not change the
number, so the mount remembers the exceptions until it stops: 16 bytes for each file that was written and that the kernel has since forgotten.

## What one inode with several names broke

- The kernel forgets a directory while it still knows a file in it by another name. A directory's node now stays as long as it has a child.
- A program may remove the only name that the kernel knows, and go on writing. The node then takes a name from the folder.
- `open` does not say which name it came by, so what a program has seen is noted under all that the kernel knows. That was not enough. With
  links and dropped caches added to the random comparison with a plain directory, one seed in twelve made a conflict copy on a single
  device: a save had not updated the record under a forgotten name. Forty-eight seeds pass since it updates them all.
- Of two links made apart, one was lost if its device then edited the file, since an edit takes in the moves before it. Such an edit's names now
  count when both sides have changed the names equally often. If the other side has done so more often, the name is still lost, though not the
  file: nothing tells it from a name that the other side removed. That needs a count for each name in the format.

A save follows the id only if its own name no longer has the bytes that it started from, and the new name does. Following the id alone is wrong
for `mv log log.1; touch log`: the new `log` takes the id, so that editors' backups do not carry edits away, and the writer of `log.1` would follow it.

## Moves for watchers

The [helper](watchers.md) can call `rename` as it calls `unlink`. The notifier takes the folder's reports between two changes, so a move has both
its names in one batch, and pairs them by the node. The first version always fell back to a deletion and a creation: told to drop the old name, the
kernel forgot the inode within the 20 ms before the event was played. The event now holds a reference. If a program has found the new name first, the
kernel refuses the rename, and the fallback stands.

Vite, on the other of two devices, served a module 9 to 60 ms after it was saved in place, saved by rename, moved, linked, or edited under its other name (one try each).

## git

Two commits made apart leave `refs/heads/main (conflict from …)`, and git refuses to fetch or collect while a ref has a space in its name.

| Option | Why not |
|---|---|
| Hide copies under `.git` from the mount | One commit is then unreachable, and `git gc` deletes it. |
| No spaces in any copy's name | The names are documented, and scripts match them. |
| Names that are valid refs, where git reads refs | Chosen. The copy is a branch, which git lists, merges and keeps. |

"Where git reads refs" is git's own test, a parent with `objects` and `refs`, so it covers bare repositories and leaves alone a folder of papers called `refs`.
Renaming only under `refs` was not enough: `fsck` and `gc` also read every file under `logs`. A branch that one device moved and then packed, while the other
moved it too, makes no conflict on its ref. Its commit is then found only in the reflog or that file's copy.

## Two faults in the core that the mount's tests found

The test that renames over a file while another device keeps saving it took 84 s. Each change told watchers of all the name's copies, and looking up one costs
as much as listing them. Reporting only those that changed brought it to 17 s, on the same busy machine.

A tree imported on two devices stayed stored twice. Duplicates were looked for under one directory id, and each import makes its own directories.
