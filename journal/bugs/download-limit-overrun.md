# Downloads ran at several times a low limit

**Found by** the tester of connections.

**Symptom.** With `--download-limit 20KB` and five members saving over TCP, 3.8 to 5.3 times the limit came in over 30 s.

**Cause.** A piece of the urgent lane was paid for after all of it had been read, and the kernel grew each connection's buffer to megabytes meanwhile.

**Fix.** A piece is read in steps, each paid for before the next, and under a low limit a connection's buffer is fixed at 64 to 208 KiB.

**What is left.** Each connection may still be its buffer and one first window ahead, a few hundred kilobytes, once. The same case now takes in 1.6 MB in its first 30 s, of which 0.6 MB is the limit.
A receiver cannot take back a window that it has given.

**Test.** `TestALongUrgentFrameIsReadAtTheLimitAndShowsItsProgress`.
