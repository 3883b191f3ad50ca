# What the desktop is told

Nothing told a user of a conflict or of a mass deletion. A notice must not repeat at a start, nor miss what the depot brings during one.

| Option | Outcome |
|---|---|
| Count versions in the replica's tap | Rejected by reading, and not built. It runs under the lock on each save, a replay or a first fill looks like news, and a kill loses the count. |
| Watch the numbers in `Status` | Rejected by reading. One conflict resolved as another comes is no change, and an edit changes no number. |
| Compare the set of shown versions with a stored one | Chosen. A first fill, a rewrap and a restart take nothing from the set, so they need no case. Only versions that differ are read, 128 in a hold. |

A look comes each second, or after 50 times what the last took, up to 15 s. Its cost in a large folder has not been measured.
A file that comes and is replaced between two looks is not counted.

"At once" goes by the author's clock, since a month's honest work arrives at once too. A thief who spaces out false dates is therefore not told of.
No rule can tell the two apart: a thief who stays offline, and dates each change after the device's last honest one, sends just what an owner's month away would.
Counting by arrival would tell of both, and so offer to undo every long absence. Catching impossible dates would only bound the thief, to 199 files for each minute since the device was last in touch. It has not been tried, and a thief who waits out real minutes needs no false date.
An undo is a mass change to the other devices: exempting it would exempt a thief's. Deletions known only from a checkpoint have no author or date, and count as one burst.

Escaping file names would not keep them out of a notification centre's database, so the rules are never given one. On Linux the device's name is in the title, which has no markup.
The library's search for a session bus is not used, so a process with a cleared environment reaches no desktop.
