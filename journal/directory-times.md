# Directories' times across runs

Only a time that is set explicitly is synced, or each save would need a version of its directory too. The mount moved the others in memory, so a restart took them back.
Python's importer, git's untracked cache and mail readers go by that time, and missed changes.

| Option | Why not |
|---|---|
| Give every directory the time of the start | `tar` and `rsync -a` set times that must last. |
| Work it out from the entries | A scan of each directory at its first lookup, and a deletion's time leaves with its history. |
| Store the times at a clean stop, and touch everything if the folder differs | The device syncs before it mounts, so it nearly always differs. |
| **Store them with the set of shown versions, and touch the directories that differ** | Chosen, and the only one built. A crash and a run with no mount are then one case. |

The record is written every five minutes if anything has changed. A version that has left history no longer says where it was, and then all of that replica's directories are touched.
The first test failed for the directory that a file had left: a move hides the old name but replaces no version.

One case still goes back: a directory is made, filled and given another mode, and the device crashes, all since the last record. It then has the time of its making.
