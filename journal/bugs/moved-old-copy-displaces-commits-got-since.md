# Moved old copy displaces commits got since

**Open.** Found by a model testing 0.3.0 and its fixes. If you move a copy of a repository, `get` newer commits into another copy, and then `put` the moved one, its older state takes the name and the newer commits go to a conflict copy.

**Cause.** since a419d40a, `isOnlyMoved` takes any file that the copy lacks and the device has seen for a deletion. That is the safe error, so it is not reverted. Its journal entry says "a spare conflict copy", but the old side takes the name.

**How often.** 2 of 2 on main, 1 of 1 on 0.3.0. The control, and a build without a419d40a, pass (once each).

**Test.** [Its script](../../test/known/testdata/moved-old-copy-displaces-commits-got-since.py) is expected to fail.
