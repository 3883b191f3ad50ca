# A version could be taken by one survivor and never by the next

**Symptom.** Found by reading. Three kinds of forged version passed one device's gate and then kept it apart from
the others for good. Two of them would end every session in which they were sent.

**Cause.** Padding could fill an envelope to the limit, which more recipients' wraps then passed. Chunks larger than
their stated size, beside large headers, made a frame over 2 MiB. And a chunk named by an id with only its first
half right counted as held, but could not be read to be sent.

**What let it in.** Each limit was checked on the way in against honest sizes, not against what the same data needs
on the way out.

**Fix and test.** Padding must be minimal, a frame's room for chunks is worked out from its envelopes, and the store
reads by the same half id that it looks up by. `TestSparePaddingIsRefused`, `TestFalseSizesDoNotOverfillAFrame` and
`TestChunkNamedByANearMissDoesNotSplitTheCircle` hold it.
