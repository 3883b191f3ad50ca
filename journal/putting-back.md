# Putting a copy back

`get` a tree, edit one file, `put` it: every file that another device had edited meanwhile went back to its old bytes,
with no conflict. `put` replaced whatever it found, because nothing said what the copy had started from.

## Where to keep the starting point

Only the last of these was built. The others fail on a case, so there was nothing to measure.

| Option | Fails when |
|---|---|
| An extended attribute on each local file | An editor saves by rename, or the disk has no attributes. |
| A file of state inside the local tree | The copy is a lone file. It also lands in the user's tree. |
| Looking for the local bytes in history | The file was edited: its bytes match nothing. Reverting on purpose looks like no edit. |
| One record for each path in the folder | A second `get`, to anywhere, makes the first copy look current. |
| A record in the home for each local path, and one for each path in the folder | Chosen. The second serves a copy that was moved, or made by `cat`. |

The records are keyed digests of content, and not version ids. So they reveal no names, need no history, and a version
that only changes a mode does not make a conflict.

## Order matters

A record that is newer than the truth loses data, and one that is older costs at worst a needless conflict. So the
client reports a `get` only after the file is in place, and the device records a `put` only once it is on disk.
Otherwise an edit that a crash undid would pass for untouched on the retry, and be skipped. The price is that a `put`
which fails midway records nothing.

## What still replaces

Scripts use `put` to overwrite. `put x f; put y f; put x f` must end with `x`, though `x` is untouched and `f` has
changed, and `put` after `rm -r` must bring the tree back. So this device's own deletions, and its own saves over a lone
file that was never got, do not hold a `put` back. Nor does a version at a path that no command here has seen: there the
writer started from nothing, and making each such `put` a conflict would break the released use for no edit saved.

## Holes and tar

`archive/tar` reads sparse files only as zeros, which for 10 TiB never ends, and drops GNU's sparse records when it
writes. It still parses and writes every header. `transfer` reads the map from the header's bytes, and moves only the
data. The test runs both real programs in both directions, with all four of GNU's sparse formats.

## Cost

On one device with `--wait saved`, two runs each on a shared machine, 20,000 files of 4 KiB took 0.32 s to put against
the release's 0.27 s, and 0.38 s to put again unchanged against 0.25 s. Getting them took 0.40 s against 0.38 s.
