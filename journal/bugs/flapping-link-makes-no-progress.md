# A slow link that kept dropping out carried no file

**Found by** the tester of connections.

**Symptom.** A link of 250 kbit/s dropped out for a few seconds in every ten. Over a megabyte a minute arrived, and none of it was stored.

**Cause.** Chunks are stored when their whole frame has come, and a new session began with frames that took longer than the time between gaps.

**Fix.** A flow that ends with long frames under way, and none confirmed after a second of trying, marks its peer. The first 32 long frames of the next flow then have about one chunk
each, and larger content is left for the peer to ask for. Small frames alone were not enough: a push sends its envelope last, and so began again at its first chunk after each gap. No other flow is changed.

**What is left.** A link must carry one chunk between two gaps.

**Test.** `TestATransferGetsOnOverALinkThatKeepsBreaking`.
