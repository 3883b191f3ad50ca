# The console could sign an eviction and not send it

**Symptom.** Found by reading. If the browser went away while the ledger was being written, the eviction could reach no hub.
The console then showed the device as evicted and the eviction as pending, while its members had heard nothing.

**Cause.** With the request cancelled and the link up, a `select` chose at random whether to use each link. The ledger is
handed over only on a new connection, and a console keeps its connections.

**What let it in.** A command connects afresh each time, so the next one always made up for it.

**Fix and test.** A link that is up is used even after the caller has gone, and a call is sent before it waits.
`TestASignedEvictionIsSentThoughItsCallerHasGone` failed in about half of its rounds before that.
