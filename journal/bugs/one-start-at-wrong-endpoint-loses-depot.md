# One start at the wrong endpoint lost the depot

**Found by** a model testing 0.3.0's connectors.

**How it showed.** After a minute against an empty bucket of the same name, the deposits were gone, with the right bucket intact.

**Cause.** Writing off zeroed the place, so nothing could find the bytes again.

**Fix.** A book keeps the place, marked as missed, and takes it back when a read succeeds. Invariant: no answer of a store frees a place. A pack that the hub uploads to the wrong bucket must be copied over by the operator. See [what a depot misses](../depot-missed.md).

**Test.** `TestWhatAStoreGivesBackIsTakenBack`.
