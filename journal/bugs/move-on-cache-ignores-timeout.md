# A move on a cache ignores its timeout (open)

**Found by** the tester of the record of clients' requests. 0.2.0 has it too.

**Symptom.** On a cache whose peers had just been cut off, `mv f g --timeout 1s` over an existing file took 17 s.

**Cause.** The file is fetched before the change is made, and the timeout bounds only the wait after that. The fetch ends when the peers count as offline.

**Fix.** None. One had the timeout bound that fetch's time without progress, to no less than a second. It [failed moves on slow links](far-cache-fails-move-with-short-timeout.md), and is undone.
A bound would have to follow the link's round trip and queue.

**Test.** `test/known/testdata/move-on-cache-ignores-timeout.py`, expected to fail.
