# The old name opened a file that had been moved

**Found by** the outside check, in 2 of 39 runs of the events of `TestPromisesHoldFromOutside`, on a busy machine. Both were among 12 whose blind clients renamed more, though no such client touched the file.

**Symptom.** A device moved a file through its API. 90 ms after the answer, a program opened the old name on that device's mount, and read the file.

**Cause.** The kernel keeps a name until a notice drops it, so each open checks its node against the folder. But a moved file keeps its node. Once anyone had looked up the new name,
an open by the old one was checked under the new, and passed. The first such notice waits for a helper process to start, which leaves the most time for that.

**Fix.** A node that is found under a new name is marked like one that has lost one of several. For 30 s its opens answer `ESTALE` once, on which the kernel looks the name up again. That costs each of those opens one more lookup, which was not timed.

**Not covered.** `stat` of the old name, and a path through a moved directory's old name, were not tried.

**Test.** `TestOldNameDoesNotOpenAFileThatWasFoundByItsNewOne`. The old code failed it in 4 of 4 runs, each time at the first file.
