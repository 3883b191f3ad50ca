# What one collection had to spare was never freed

**Found by** reading, after `TestTreeImportedOnBothIsStoredOnce` had failed in one of four loaded runs of the suite, with the second copy of a file still on disk after two minutes.

**Cause.** A collection forgets how much had been released, whatever it frees. It leaves the chunks that a peer reads or sends while it runs, and those of a file that is open.
Nothing released them again, so they stayed until other garbage called for a collection. A duplicate expires just as the two devices are fetching each other's copy.

**Fix.** A collection that frees over 4 MiB less than was released is followed by one more, 10 s later. A lease that has kept an expired version through a collection releases its size when it ends.

**Tests.** `TestWhatIsReadOrComesDuringACollectionIsFreedByTheNext` and `TestAFileThatWasOpenWhenItExpiredIsFreedOnceItIsClosed`.

**That failure** most likely had another cause, in the test. With this bug in place it did not repeat in 92 runs with random delays, nor in 350 random orders of frames and jobs.
It repeats, with the fix too, if writing the file takes over two seconds. The mount then saves what has been appended so far, and history keeps that version, whose chunks are the duplicate's.
That is as documented. The test now writes the file's last byte first, so that there is one version however slow the machine is. Its limits are unchanged.

**Wrong guess.** That a device which gets a duplicate together with its echo never notes it. It does.

**Cost.** The released size is an estimate, and counts chunks that other versions share. Where it is too high there are two collections for one, both in the background.
