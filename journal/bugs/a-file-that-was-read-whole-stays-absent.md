# A large file that was read whole stayed absent

**Symptom.** A device read a file of 160 MB while it was collecting it. Every chunk was then on its disk, but `status` went on calling the file absent, the depot kept it,
and `sync` waited until its timeout. The benchmark's short wakings met it in about half of their runs.

**Cause.** A fetch walks at most 2,048 chunks in one call, and goes on at the next sweep, which an answer starts. If a reader had brought all that the fetch was about to ask for,
the walk went on inside `Requests`, stopped at that bound, and asked for nothing. So no answer came. The same could happen with a member as the source.

**Fix.** `wants.requests` starts a sweep when a source is asked for nothing and a walk is unfinished.

**Test.** `TestAFetchEndsAfterAReaderHasBroughtAllItsChunks`.
