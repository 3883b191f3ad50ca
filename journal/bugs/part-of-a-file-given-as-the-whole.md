# A state that a long copy passed through was given as the file

**Found by** a model that replayed public reports on small disks.

**Symptom.** `get` exited 0 with 55 MB of a 120 MB video, on a device with no room for it all, or when the whole did not fit the depot. A device that had been off refused the file, and said to bring another member online, though one was.

**Cause.** Nothing said that such a version was only a part, so it stood for its successor like any earlier version.

**Fix.** [Parts are marked](../parts.md). An update that has no room says so. An evicted author's later state counts until every member has denied it.

A deletion at first took only the part, though the later state was what was listed, so the file came back with the rest. It now takes that state too, which goes into history. A state that comes after the deletion is an edit made apart, and stays.

**Tests.** `TestNoReaderGetsPartOfAFileThatDoesNotFitTheDepot`, `TestAFileThatIsLargerThanTheDiskIsReadWhole`, and those in `replica/later_test.go` and `replica/later_removed_test.go`.
