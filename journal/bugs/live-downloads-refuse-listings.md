# Slow downloads had listings refused

**Found by** the tester of the network's fixes. It came with [stalled-listings-fill-memory](stalled-listings-fill-memory.md), and was never released.

**Symptom.** Beside six slow downloads of a directory of 20,000 files, `ls` and `pin` of it got `busy`, which blamed stalled clients.

**Cause.** A walk gave up when no room was given back for 5 s, and a live walk gives none back until it leaves the directory.

**Fix.** It waits on while any walk that holds room passes on an entry.

**Cost.** Such a listing waits until one of the downloads leaves the directory.

**Left.** A holder that spends over 5 s on one large file looks stalled. If all of them do at once, the listing still gets `busy`.

**Test.** `TestAWalkWaitsBehindThoseThatAreSlowButMove`.
