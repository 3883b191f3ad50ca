# Downloads ran at several times a low limit

**Found by** the tester of connections.

**Symptom.** With `--download-limit 20KB` and five members saving over TCP, 3.8 to 5.3 times the limit came in over 30 s.

**Cause.** A piece of the urgent lane was paid for after all of it had been read, and the kernel grew each connection's buffer to megabytes meanwhile.

**Fix.** A piece is read in steps, each paid for before the next, and under a low limit a connection's buffer is fixed at 64 to 208 KiB.

The same case then still took in 1.6 MB in its first 30 s, for [another cause](connections-run-ahead-of-download-limit.md).

**Test.** `TestALongUrgentFrameIsReadAtTheLimitAndShowsItsProgress`.
