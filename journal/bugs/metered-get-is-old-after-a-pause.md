# Metered get is old after a pause

**Open.** Found by a model testing 0.3.0 and its fixes. Once its connection has been paused or broken, a metered device's first read or `get` of a file that another has updated gives the earlier version.

**Harm.** `get` writes the old version and exits 0, with the depot in reach. docs/networks.md admits this for a first read.

**Cause.** `catchup.endStart` drops from `awaited` whatever is not on offer for a moment, and never takes it back. So cc92231c holds only until the first disconnection.

**How often.** Always, and in 0.3.0 too.

**Test.** [Its script](../../test/known/testdata/metered-get-is-old-after-a-pause.py) is expected to fail.
