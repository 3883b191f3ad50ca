# A program that kept saving delayed `--timeout`

**Found by** the tester of the network's fixes. It came with [timeout-trips-slow-transfer](timeout-trips-slow-transfer.md).

**Symptom.** Against a paused member, `put --timeout 3s` tripped after 19 s while another program saved 3 kB three times a second.

**Cause.** Any bytes that the peer's kernel acknowledged counted as progress of a long frame that was unconfirmed, also those of later saves.

**Fix.** They count only until the socket is seen empty with no long frame being written.

**Not chosen.** Comparing the kernel's count with the bytes of frames. TLS and a relay add to it, so it drifts, and a slow transfer would time out.

**Longer saves.** Those of 16 KiB or more still counted until the peer's socket buffer was full, and made 3 s into 18. Now an urgent frame is no reason to count bytes once the socket has been seen empty after it: 4.2 s.
Saves on the bulk lane still count for every wait.

**Test.** `TestShortFramesAreNoProgressOfALongOneThatHasLeft`.
