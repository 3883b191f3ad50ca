# The judge called an unfinished file invented

**Found by** the last outside check of 0.3.1, in seeds 992002 and 992007.

**Symptom.** "Bytes that nobody had written to the file", of `ledger2 (unfinished …).txt`.

**Cause.** The fault was the judge's. In all three cases a client had written those very bytes over the file on the mount, and a kill or a full disk had failed its save. The manual says that such a rewrite goes beside the file. The judge knew that name only for appends. `TestPromisesHoldFromOutside` could have failed so too.

**Fix.** The bytes count as written if a save through the mount wrote them to that file, and failed.

A second reader notes that this is a little wider than the manual. It does not ask what failed the save, and takes a failed `write` on a full disk, whose rewrite the mount should drop, like a failed `fsync`.

**Tests.** Four doctored records. A confirmed save, one by the API, and one beside another file are still violations.
