# Units in local copies

**Problem.** `get` wrote a unit in place, and deleted stale files last, so any failure tore it. It also judged local changes by times alone, where `put` compares bytes and attributes.
Fourteen scripts came from those two, and from the ways in which `put` weighed less than a whole unit.

**Invariant.** A local unit is the old one or the new one. It is replaced only if the folder has had each of its files as they are.

## Replacing

The new unit is built under a temporary name. The old one is judged only then, since a download can be long. It is first renamed to its conflict name, so a kill between the two renames leaves it whole and in sight.
A unit that is itself the target may be a mount point or a working directory, so there the entries change places. A kill in the middle of that can still split it.

With no old unit, the part that could be had is kept under a name that `put` leaves out. Dropping it would have made `export` of a damaged home save less than before.

## What was changed locally

| Option | Result |
|---|---|
| Times, with a tolerance | It misses a link, a mode, and an edit that keeps its time. |
| Send the unit to the device, which digests it as for a `put` | Chosen. `get` reads the old unit once, and it rewrites all of it anyway. |
| For `export`, notes in the home | Not built: an export writes nothing there, and may run on a read-only disk. |
| For `export`, a mark in the backup | Not built: it would litter every export. |
| A file with the bytes, time and attributes of a version in history is untouched | Chosen where there is no note. It errs towards a spare copy once history has thinned. |

The device's latest note was first tried alone for a copy that has been moved. Any `cat` overwrites that, which the test's own reading did.

A directory counts as a bundle by its name in the folder only if it was got from there. Otherwise `put new-photos Family.photoslibrary` would displace the library with a few photos.

## Cost

`get` needs room for a unit twice. A shell whose working directory is inside a unit below the target must enter it again. A file that was only deleted locally comes back with no copy set aside.
