# A deletion was called synced while it waited on its second device

**Found by** a sweep of the simulator: seed 77312611 at e8f41a41. The check was right.

**Symptom.** A file was patched and deleted. A refilling member had both headers, and they waited there for the bytes of an earlier move. Just after the two met again, the author called both synced.

**Cause.** That member had made a commit after it sent its digests, and the news of it left before it heard the author's ask. The news had the chain's tip, which covers every earlier header, and named only the new
version. So the author knew of the deletion's header a round trip before it heard that it was blocked, and a header is a copy of a deletion. c5444f2f had closed the same gap for headers that a digest proves.

**Fix.** While a bucket's content has been asked for, a header that only a tip has told of is taken to be blocked. The answer replaces that. The seed plays as before up to the false receipt, which no longer comes.

**Test.** `TestHeaderThatEarlyNewsCoversIsBlockedUntilTheAnswer`.

**Cost.** Such a receipt waits for the answer, one round trip at most. What the news itself names counts at once, so a fresh save does not wait. The bytes on the wire are the same.

**The same in a large answer,** found by reading. One of over 8,192 tips or spans takes several frames, and its tips came before the last of what is blocked. A frame with tips now names all that is blocked and has yet to be told, so a receiver of an earlier release is mended too. `TestNoPartOfALargeReportHasABlockedHeaderPassForFree`.
