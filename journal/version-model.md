# The version model: lines

## The problem

A device must be able to tell, for any version that ever existed, whether it has been replaced. A disk
from two years ago can turn up, and its files must not come back. But a file saved 100,000 times must not
cost 100,000 records, and a restored or cloned disk must not be able to reuse a number.

## Options

Only the last was built. The others were weighed on paper, and their figures below are arithmetic.

| Option | Why not |
|---|---|
| A version vector in each file | A disk can be cloned, so the entries must be runs, not devices. The vector then grows with every restart, and travels in every version. It also cannot express two concurrent writes in one run, which is just what two programs with the same file open produce. |
| One shared, unsigned set of replaced ids | Compact, but anyone could add to it. A thief could delete a file with no signed version to find or undo. |
| Keep every header for good | Simple and safe, but grows with every save. |
| **Lines** | Chosen. |

A line is a random id and a counter, used by one device in one run for one chain of saves. A version
replaces everything before it on its line, so those need no record. A step from one line to another is
named in a signed header, and only such headers are kept for good.

## What it costs

Headers that remain after 100,000 saves of one file, from
`go test ./internal/folder -run - -bench KeptForGood`:

| How the saves were made | Lines (measured) | Every header | Entries in a vector |
|---|---|---|---|
| In one run | 1 | 100,000 | 1 |
| Over 1,000 runs | 1,000 | 100,000 | 1,000, in each version |
| By two devices in turn | 99,999 | 100,000 | 2 |
| By writing a temporary file and renaming it | 99,999 | 200,000 | 1 |

So lines win nothing over keeping everything when devices take turns, and only half when an editor saves
by rename, which many do. Vectors would be far smaller in both cases. We accept that, because the cost is
a header without its content or keys, and the tree keeps such headers out of its search structures, so a
save is no slower for them.

The last row has since been [bounded](saving-by-rename.md) for saves through the mount.

A line's versions sit in a treap threaded through the versions themselves, since history is thinned from
the middle and can arrive in any order. Loading one line of 100,000 took 0.46 µs a version forwards,
0.25 µs backwards and 1.6 µs shuffled. 200,000 files took 0.5 µs each in 10,000 directories, and 0.6 µs
in one (`-bench Load`, a busy 32-core EPYC; a second run under more load was up to twice as slow). The
aim was about 100 bytes of overhead a file. It is 160 to 180, most of it two map entries.

## Who keeps the name in a conflict

The first thought was "the later time". With a slow clock, editing the file would then hand its name to
the copy. Deleting the file would do so with any clock, and `rm f` would leave an `f` behind.

One cure is to rename the copies for real whenever the file is touched. We rejected it on paper: that
rename is concurrent with another device's deletion of the copy, and would bring the copy back.

Instead a version has a small *rank*. A write ranks itself above the rivals that it leaves standing, and a
deletion does the same to hold the name empty. The copies are never written to. The test that holds this
makes random changes on three devices, and checks after each that the device's own listing changed as a
plain disk's would. It found [two ways round the rule](bugs/copy-takes-vacated-name.md).

For the same reason a cycle of moves is broken at the lowest directory id, not at the latest move: a
`chmod` would change which move is latest.
