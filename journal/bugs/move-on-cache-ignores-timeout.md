# A move on a cache ignored its timeout

**Found by** the tester of the record of clients' requests. 0.2.0 has it too.

**Symptom.** On a cache whose peers had just been cut off, `mv f g --timeout 1s` over an existing file took 17 s.

**Cause.** The file is fetched before the change is made, and the timeout bounds only the wait after that. The fetch ends when the peers count as offline.

**Fix.**

| What the timeout bounds | Result |
|---|---|
| The time with no new chunk | It [failed moves on slow links](far-cache-fails-move-with-short-timeout.md). |
| The time for which the holders' links have stalled | It missed a paused holder over TCP, whose kernel still acknowledges. |
| **The time for which a request is open, and no holder's link has had a packet for 1.5 s and four round trips** | Chosen. The move fails after 4 s. |

With `--timeout 1s`, 12 of 12 moves succeeded, over TCP and with UDP, at 630 ms and 2 Mbit/s, and at 250 kbit/s with a queue of 2 s. A fetch from a depot keeps the depot's own bound.

**Test.** `TestTimeoutBoundsTheFetchBeforeAMove`.
