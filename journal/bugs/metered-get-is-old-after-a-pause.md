# A running device served a file that it knew to be out of date

**Found by** models testing 0.3.0 and its fixes, in two scripts: `woken-device-serves-old-files` and `metered-get-is-old-after-a-pause`.

**Symptom.** A device woke, or resumed on a metered link, and heard of an edit. Until the content had come, the mount and `cat` gave the earlier version, and `get` wrote it and exited 0.

**Cause.** Readers waited only for changes that a start had found, and those were forgotten at the first moment when nobody offered them.

**Fix.** Whoever opens a file has the changes to it fetched that the device has heard of by then, and waits while they come. A later edit does not call that fetch off, and is not waited for, so a steady writer starves no reader.
A metered device's list of opened files, whose updates it fetched after the read, is gone.

Looking a name up still waits only for what a start has found. Otherwise `ls -l` on a metered link would fetch every edit. For the same reason, only those changes make the earlier version an error.
Refusing for the others too was not built: a header that came between a reader's wait and its read would fail a sound read.

At first readers also waited for saves that a connected member was making. `save-over-a-link-shows-no-file` then timed out, since a read waited for 20 MB at 200 kB/s. Those are now left out until their link breaks.

**Cost.** Opening a file waits while an edit that the device has missed downloads. If that device falls silent, the wait lasts until its connection is given up.

**Left.** Between waking and hearing from a member or the depot, a device answers as one that is offline does. A file that a program here has open for writing is not waited for.

**Test.** `coming_test.go` in `internal/replica`, and `TestEveryReaderFetchesAnEditThatIsOnItsWay` after a pause.
