# What one collection had to spare was never freed

**Found by** CI: `TestTreeImportedOnBothIsStoredOnce` failed in one of four loaded runs of the suite, with the second copy of a file still on disk after two minutes.

**Cause.** A collection forgets how much had been released, whatever it frees. It leaves the chunks that a peer reads or sends while it runs, and those of a file that is open.
Nothing released them again, so they stayed until other garbage called for a collection. A duplicate expires just as the two devices are fetching each other's copy.

**Fix.** A collection that frees over 4 MiB less than was released is followed by one more, 10 s later. A lease that has kept an expired version through a collection releases its size when it ends.

**Tests.** `TestWhatIsReadOrComesDuringACollectionIsFreedByTheNext` and `TestAFileThatWasOpenWhenItExpiredIsFreedOnceItIsClosed`. CI's failure itself did not repeat in 76 runs with random delays
in the jobs and the receiver, where up to 2 MB were left. So this is a cause that gives the same symptom, and is not proved to have been that run's.

**Wrong guess.** That a device which gets a duplicate together with its echo never notes it. It does.

**Cost.** The released size is an estimate, and counts chunks that other versions share. Where it is too high there are two collections for one, both in the background.
