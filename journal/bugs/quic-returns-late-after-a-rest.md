# A device stayed on TCP long after UDP worked again

**Symptom.** `TestADepotIsReachedByTCPWhileUDPFails` failed once in 18 runs: twenty minutes after UDP was mended, nothing went by it.

**Cause.** After two failures, a device leaves UDP alone for ten minutes. A call on TCP went on trying QUIC meanwhile. Each try was refused with no packet sent, and doubled the pause all the same.
With the pauses' jitter, the first real try could come after half an hour.

**Fix.** The call waits for the rest to end before it tries.

**Test.** The same one, which now allows twelve minutes. That case fails 12 of 18 runs without the fix, and none with it.
