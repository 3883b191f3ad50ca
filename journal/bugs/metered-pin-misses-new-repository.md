# A metered device never fetched a repository that was cloned under its pin

**Found by** a model testing the core before 0.3.1. Release 0.3.0 does it too.

**Symptom.** `pin` succeeded and `status` said safe. Offline, the new files did not exist. A new bundle, or a file that was moved in, did the same.

**Cause.** A change with one copy shows only with its content. A metered link fetches what the pins cover, and they cover only what has a name that shows. So each waited for the other.

A second find had the same shape: an edit of a pinned file was never fetched as its second copy, and the older test passed only because a third member had it.

**Fix.** Whatever is waiting to get a name in a pinned directory, or in a directory that is waiting to enter one, is fetched with all that it follows. `pin` waits for that, and `status` counts it. The pins also hear of a version as it begins to wait, where they heard only once it showed.
Asking for every waiting version would have been simpler, but one pin would then undo the metering.

**Cost.** What the same program saved earlier, outside the pin, is fetched too.

**Test.** `TestAMeteredDeviceFetchesWhatComesUnderItsPins`.

## A pinned file that is written anew

A model that tested the fix found this, which is as old. `git checkout` deletes a file and writes another. With only that file pinned, the deletion showed and the new file waited, since no pinned directory was to get it. Offline the file did not exist, and `status` said safe.

Whatever is waiting to take a pinned name is now fetched too. A waiting deletion alone fetches nothing. **Test:** the case "a file written anew".
