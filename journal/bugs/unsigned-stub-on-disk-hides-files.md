# A stub that was written into a home hid files there

**Found by** reading, in the security review.

**Symptom.** A strike that nobody had signed, once in a segment, deleted a file from that device's view at its next start. Peers hung up when it was offered.

**Cause.** A start believed what it read from its own segments. A body is vouched for by its wrap, but a stub or a strike has none.

**Fix.** The replay checks the signature of each, and passes over a bad one as it does a body that does not open. It costs one check for each batch of stubs since the last index, and for all when the index is rebuilt.

**Left.** One that an earlier release has already indexed stays until `verify` finds it, by reading.

**Test.** `TestAStrikeOnDiskThatItsAuthorDidNotSignHidesNothing`.
