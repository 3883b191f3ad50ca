# A file that waited in the circle never came back

**Found by** the tester of circles.

**Symptom.** The circle had a file's header and content, but held it behind a scratch file that nobody had any more. Its author joined again, and the file showed nowhere.

**Cause.** `knows` was true of a version that only waits. The strike that would have freed it went with the attic.

**Fix.** Such a file is [at risk](join-again-discards-before-fetching.md). If it still waits when nothing more is coming, it is saved anew.

**Not taken.** Saving it at once would write a second copy of every file that merely waits behind a large download.

**Test.** `TestFileThatWaitsInTheCircleComesBack`.
