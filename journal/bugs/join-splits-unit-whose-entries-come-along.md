# A join or a rebuilt index splits a sound unit

**Found** by a model, on real processes, in three ways. No release has it. A device joined after one member had moved a file into a directory and another had marked that. A device joined after a checkpoint. With history off, a device rebuilt its index after a unit's subdirectory had been renamed. Each time, every device got a conflict whose one side no device had had.

**Cause.** The gate added up only the versions that were parked. But a move brings the file's edit along, and a directory its entries, which had taken effect out of the walk's sight. So a sound state failed its seal, and the device kept the part that it showed as a side.

**Fix.** The forecast counts what comes along. The gate also waits for the basis when the state that shows already rests on it.
The first guess was that the basis must not be parked at all. Letting it in passed the scripts too, but so did this alone, so it was not kept.

**Test.** `TestWhatIsMovedIntoADirectoryCountsForItsSealWithAllThatItBrings` and `TestADirectoryWithNoEarlierVersionCountsForASealWithItsEntries`. The three scripts pass.
