# One view of names

## The problem

The folder's names are bytes. Windows forbids some, and most Windows and Mac disks take several for one. [Aliases](what-was-meant.md) had solved that for `get` and `put`, with three gaps:

- HFS+ lists `é` as two characters, whichever way it was written. `put` then saved a second file, and the next `get` wrote a third.
- An alias that was cut to 255 bytes could not be put back with its tree.
- A mount has no disk to ask which names collide, and its directories change while programs hold their names.

## A mount's directory

| Who keeps the plain name | Outcome |
|---|---|
| The lowest, worked out at each lookup | A program opens `readme`, another device makes `README`, and the save lands on that. |
| Nobody: all twins get aliases | The open file loses its name, and its save makes a third twin. |
| The first, for as long as `localname.Dir` lives | Chosen. The lowest wins among those that are there at the start. An alias always leads to its file. |

A twin does not inherit the plain name when its holder goes, since that may be the first half of a save by rename.

## A disk that respells

| Option | Outcome |
|---|---|
| An alias for each name that the disk would change | Needs no state, but renames every `résumé.pdf`, and breaks what refers to it. |
| Compose every name in `put`, as git does | A decomposed name in the folder gets the second name instead. |
| `get` notes the spelling that the disk gave back | Our first guess. The notes hold digests and no names, and a stick that moves to another path has none. |
| Ask the disk which spellings it takes for the entry. Use the one that this copy has a note on, or else the folder's | Chosen. The notes also cover a file that has since been deleted or renamed. With no note, only the Unicode form may differ: `readme` from a stick is no edit of `README`. |

`get` reads its target's names in the same way, and so does the check whether a local unit is untouched. A name that mixes forms gets an alias on such a disk, since it could not be guessed once it has left the folder.
A disk that folds nothing pays up to two failed lookups for each directory. One that folds pays a listing of the folder's directory.

`get` and `put` ran on exFAT with 19 awkward names, and on a FUSE disk that decomposes names. They have not run on HFS+ itself.

## Litter

A built-in `.lockboxignore` was the plain way, but every folder would then count as having rules, and a new device would refuse saves until it had caught up. So litter is a test on the name, beside the rules.

| Question | Chosen | Not chosen |
|---|---|---|
| A working tree tracks `.DS_Store` | Nothing is litter in one. Litter that is there before `.git` is sent when that comes. | Reading git's index covers one program, and the index is written last. |
| Which files are then sent | Only those that this run has seen ignored as litter alone. | Any with such a name: a rule that has gone may have covered it, and thumbnails show their pictures. |
| `._x` | By name, apart from the working copies of `_x`, such as rsync's `.__init__.py.Ab12Cd`. | Only beside an `x`: the order of a copy would decide. |
| Its directory is deleted elsewhere | It is deleted too, if nothing else is there. `._x` must start as AppleDouble does, and a lock be at most 1 KiB. | By name alone, which could delete the only copy of a user's `._notes`. |

After a kill between `.git`'s coming and the sending, the litter stays ignored, and `status` names it.
