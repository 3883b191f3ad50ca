# A long listing stalls the mount

**Symptom.** While a program opened a directory of 100,000 entries, every other request on the mount waited, for about a second.

**Cause.** The directory was read and sorted under the mount's lock.

**Fix.** The lock is let go meanwhile. [The figures](../the-mount-and-its-floor.md#a-listing) are in the journal.

**Tests.** `TestOtherRequestsAreAnsweredWhileADirectoryIsListed` failed without the fix. `TestAFileThatIsSavedDuringAListingIsListedOnce` guards the gap that it opens.
