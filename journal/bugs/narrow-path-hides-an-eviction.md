# A narrow path hid an eviction

**Found by** a model testing 0.4.0.

**Symptom.** Behind a path that drops packets over 1,100 bytes, a device never heard of an eviction that followed a join, and gave the evicted tablet a new save. It never deposited 5 MB either.

**Cause.** Only a blocked handshake made a device try small segments. A first handshake fills a segment, but a resumed one is about 900 bytes, and passed. The way through a proxy never tried them.

**Fix.** A resumed hello is padded to over a segment, so each dial tests its own path and nothing has to be remembered or expire. The connection that brings evictions always has the smallest segments, so it also passes a path that narrows later, or only towards the device. A proxy's tunnel is proved like any other connection.

**Cost.** 768 more bytes in a resumed handshake. On such a path each dial to a depot takes a second or two longer.

**Test.** `TestAResumedHelloFillsASegment`. Real paths were played by scripts.
