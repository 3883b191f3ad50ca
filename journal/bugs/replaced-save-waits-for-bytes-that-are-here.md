# A replaced save waited for bytes that were here

Found by the simulator, in `half-told-hard` 196 and 997 at 1f58a3c9, and in about one schedule of that scene in 1,000.

**Symptom.** A lost laptop had copied a file, and then saved over the copy. Only the headers of those two had left it. `recover` brought the file, and the copy never showed, though it has the same bytes.

**Cause.** A waiting version is put off as history once a successor waits too. Only current versions were looked at again when content came.

**Fix.** So are the waiting ones that were put off, if no peer in reach has them.

**Test.** `TestAReplacedSaveShowsOnceItsBytesHaveComeWithAnother`.
