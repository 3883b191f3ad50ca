# One bad listing erased the bucket

**Found by** a model testing 0.3.0's connectors.

**How it showed.** A listing was answered 200 with an error in its body. The hub wrote off every pack, and deleted the objects two minutes later.

**Cause.** The library decodes any XML as an empty listing, and the hub believed it.

**Fix.** The hub reads each pack that a listing lacks, and deletes none that a book has missed. It costs one read for each such pack. See [what a depot misses](../depot-missed.md).

**Test.** `TestAListingWritesNothingOff`.
