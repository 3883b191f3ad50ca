# Half a request held a place at the API for ever

**Found by** the tester of connections, by reading.

**Cause.** A full server closed only connections that were between calls. One that had begun a request, or did not read its answer, counted as at work.

**Fix.** While a client waits for a place, a connection is also closed if a read or write on it has been blocked for 10 s. A fixed timeout would have ended slow pipes on a server with room to spare.

**Test.** `TestOnlyACallAtWorkKeepsItsPlaceFromAClientThatWaits`.
