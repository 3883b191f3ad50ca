# A timer sent the next version of an ignored file

**Found by** a model testing 0.4.0.

**Symptom.** A downloader refreshed the ignored `dump.sql` by `mkstemp` and a rename. Its source stalled for 13 s, and the whole dump reached the other device. A `sync` during the save did the same. So did an unpacker that paused for five minutes before its rules came.

**Cause.** Each wait also ended on a timer, so that a recording would be sent.

**Fix.** An unpacker's files wait until it ends. A file made with `O_EXCL` waits for its close if only its owner may read it, as with `mkstemp`, or if its directory has an ignored file. `sync` fails meanwhile, and says why.
To wait for every `O_EXCL` file would bring back [the recording that never syncs](sync-fails-beside-a-growing-file.md). Both signs are facts of the call, not guesses from a name.

**Cost.** Such a file, or a stopped `tar`'s, has one copy for as long as its program holds it.

**Test.** `TestNoTimeEndsTheWaitOfWhatIsKnownToBeUnfinished`, `TestSyncSendsNothingOfAStalledSaveOfAnIgnoredFile`.
