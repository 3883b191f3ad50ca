# Ctrl-C saved the part of a pipe that had come

**Symptom.** Found by the tester of situations from public reports. `dump | lockbox put - backup` said that it was interrupted,
but had replaced the file in 12 of 29 tries.

**Cause.** The signal killed the producer, and its end of file reached the device before the context was cancelled.

**Fix.** At the end of a pipe `put` waits 25 ms, lets any signal be handed over, and fails if there was one. Leaving the signal to
the kernel's default action would need no wait for Ctrl-C, but not for `timeout` or a stopped unit, which signal one process after
the other.

**Test.** `TestInterruptedPipeIsNotSaved`.

**What failed.** With the wait alone, 1 of 150 was still saved on an overloaded machine, presumably because the thread that was to
take the signal had yet to run. So `put` also sends itself a higher signal and waits for that. A thread that stalls between taking
the signal and handling it could still slip through. **Cost.** 25 ms for each `put -` from a pipe. A producer that dies alone
still looks like one that has finished, as it does to any program.
