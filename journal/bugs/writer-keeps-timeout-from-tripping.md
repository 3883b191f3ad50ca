# A program that kept saving delayed `--timeout`

**Found by** the tester of the network's fixes. It came with [timeout-trips-slow-transfer](timeout-trips-slow-transfer.md).

**Symptom.** Against a paused member, `put --timeout 3s` tripped after 19 s while another program saved 3 kB three times a second.

**Cause.** Any bytes that the peer's kernel acknowledged counted as progress of a long frame that was unconfirmed, also those of later saves.

**Fix.** They count only until the socket is seen empty with no long frame being written.

**Not chosen.** Comparing the kernel's count with the bytes of frames. TLS and a relay add to it, so it drifts, and a slow transfer would time out.

**Left.** Later saves of 16 KiB or more count until the peer's socket buffer is full. Over TCP, saves of 20 kB made 3 s into 18. Over QUIC they did not. [A script](../../test/known/testdata/large-saves-delay-timeout.py) shows it.

**Test.** `TestShortFramesAreNoProgressOfALongOneThatHasLeft`.
