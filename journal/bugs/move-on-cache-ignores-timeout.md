# A move on a cache ignored its timeout

**Found by** the tester of the record of clients' requests. 0.2.0 has it too.

**Symptom.** On a cache whose peers had just been cut off, `mv f g --timeout 1s` over an existing file took 17 s.

**Cause.** The file is fetched before the change is made, and the timeout bounded only the wait after that. The fetch ended when the peers counted as offline.

**Fix.** A timeout that is given bounds the time without progress of any fetch before a change, by the same gauge. The change then fails with `not-here`, and is not made. The bound is at
least a second, so that `--timeout 0` still works with a holder in reach.

**Test.** `TestTimeoutBoundsTheFetchBeforeAMove`.
