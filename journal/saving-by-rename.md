# Saving by rename

## The problem

A temporary file starts a [line](version-model.md) of its own. The rename goes on the target's line, and has to name the
temporary one, or an old disk could bring that file back. Such a header, a *link*, was kept for good on every device. Vim's
way, which moves the old file aside, left one too.

After 20,000 saves 10 s apart on one device, from `go test ./internal/replica -run - -bench Autosave -benchtime 1x`:

| Save | Versions kept | Index, kB | Heap, kB |
|---|---|---|---|
| In place | 35 → 35 | 312 → 312 | 7,780 → 335 |
| Rename over the file | 20,001 → 35 | 6,168 → 282 | 12,017 → 627 |
| Move it aside | 20,030 → 60 | 5,854 → 313 | 22,982 → 851 |

The first row was meant as a control, and showed [another leak](bugs/history-pinned-every-save.md).

## Options

Format 1 is fixed, so any cure had to use headers that its readers already understand. Only the last was built.

| Option | Why not |
|---|---|
| Hold a new file's version back in case a rename follows | Careful editors fsync first, and every other new file would sync later. |
| Drop links after 30 days | An old disk brings back whatever was renamed, and that need not be a temporary file. |
| List many old places in one header | 17 bytes a save, and a line's entry in memory: smaller, not bounded. |
| Write the rename as a save and a deletion | A crash or a cut link can keep the deletion alone. |
| Put the next new file on the line that was just ended | Chosen. |

A link replaces all of a line up to a number, so the next link to that line says everything that the last one did. The
links that remain are one for each line, and an editor goes round a handful of lines.

## What reuse could break

**History and undo** follow a line backwards, and would take the last temporary file for the new one's past. A reader
cannot see a gap in the numbers once history is thinned, so the boundary is in the number itself: reuse begins at 2³¹,
which no earlier writer reached, and each file gets 65,536 places. Undo's search for hidden damage still looks across
the boundary, since an altered client could replace a live file that way. A link stays while history has anything from
its stretch, or that search would bring honestly renamed files back.

**The new file replaces the old one** wherever it arrives ahead of the rename. If the writer then died, a synced file would
be gone from the folder. So a line is reused only by saves that reach peers in order, which are the mount's, and only once
the link is on this disk and on every peer known to have the old file. Offline that is no peer, so the bound holds there too.

**A wait** was the wrong guess. The first version let a needless link count as synced along with its successor, as other
versions do. The simulator's usual script passed 5,000 schedules. With an editor's autosave as its commonest step, one in
4,000 acknowledged a link while the peer had neither it nor the later one. Asking that the later link be synced
too was not enough: one in 10,000 then had it on another peer than the successor. Only a device that has both now counts
(`TestOutdoneLinkIsOnlyAsSafeAsTheNext`).

**Two files got one place** in the same 10,000, and deleting one took the other. Two stale editors had each named the same
version, and each gave its line away. Only the first link to a place does now (`TestLineIsGivenAwayOnce`). The simulator
has kept the autosave, as an ordinary step.

## What is left

- Two devices that take turns at a file still leave a header for each turn. Those links mark what history must protect.
- Losing a connection gives up the lines in use, since a thief could name numbers on them. That leaves a few links each time.
- `put` and `mv` through the API do not reuse lines.
- A device that missed a dropped link may, in an undo, bring back a file that was renamed before the theft.
- An altered client could arrange its own links in a cycle, so that a restart undoes its own deletions. This was reasoned
  out and not tried.

## A process id that is used again

A sighting named its program by process id, and outlives it. A later `mv` with that id inherited it, and so made a needless conflict copy, or replaced a version that its
shell had never read. A build wraps 32,768 ids in seconds, and every reboot starts them again. The id now carries ten bits of the process's start time, in the bits that Linux leaves free.
The inode of a pidfd would be exact, but only from Linux 6.9. `/proc/PID/stat` has the start time everywhere, yet waits for an exec that may be waiting for the mount. So a close, which an exec
makes, does not read it, and any other request gives up after half a second.
