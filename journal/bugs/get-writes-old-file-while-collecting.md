# `get` wrote an old file that `cat` refused

**Symptom.** Found by a model testing everyday work on 0.3.0. Just after a start, `get /` wrote the version before a deposited edit, and exited 0.

**Cause.** A walk opens versions by their ids, and never asked whether one was outdated.

**Fix.** While any edit is awaited, a walk for a copy first waits for each file as a reader would. That comes before it holds any unit, which could otherwise not change. It fails at the end for a file that cannot come.

**Test.** `TestEveryReaderFetchesAnEditThatIsOnItsWay`.
