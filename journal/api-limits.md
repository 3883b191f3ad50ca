# The API's limits

Three faults had one cause: the API took whatever came.

**`dry_run=yes` ran a real undo.** Parsing that flag strictly would have left `dryrun=true`, `dry_run=true;` and the
same words in a body, which `net/http` also drops in silence. So each route lists what it takes, and anything else is
refused before the handler runs. The wrapper that blames a cut body on the client first replaced `Request.Body` in
place. The server then no longer knew the body for its own, and waited to drain a refused upload of 2 EB before it
answered. The handler now gets a copy of the request.

**300 idle clients took all 256 descriptors,** and the store's next open failed. `netutil.LimitListener` would protect
the store, but idle clients would then keep an eviction waiting for ever. An idle timeout would cost every client its
connection when there is room. The listener closes idle connections only while another client waits.

**200 stalled downloads held 1.2 GB,** since each had decrypted 4 MiB ahead. Cutting off slow readers would break
`cat | less`, and dropping read-ahead would slow every download. Eight downloads read ahead, as many as one `get` runs,
and the rest hold one chunk. With 200 stalled, a third of them files and the rest trees, the daemon grew by 36 MiB in
one run of `TestStalledDownloadsHoldLittleMemory`.
