# A refilling hub took memory for each other hub

**Found by** a model testing 0.4.0, and in the run of the whole fleet, where emptied hubs took up to 7.8 GB to copy 3 GB.

**Cause.** Each other hub ran 32 bulk visits, each could have 8 MiB unread, and nothing bounded the sum. Heap profiles of the peak showed those bytes in `wire.newSegment`: 60% of the heap beside 4 hubs, and 89% beside 23.
The rest was buffers of 4 MiB, which a talk kept while it waited for a sync. Senders had the same fault: up to 6 MB for each visit that waited for the network.

**Fix.** A visit borrows its memory from a fixed 512 MB, before it asks for bytes or reads them. Buffers are kept by size. [The design](../hub-refills.md) has the figures.

**Cost.** One other hub can have only 128 MB on its way, and 31 can send large files at once.

**Test.** `TestWhatIsOnItsWayBetweenKeepersHasABudget`, `TestHubsThatNeverRepayLeaveRoomForOthers`.
