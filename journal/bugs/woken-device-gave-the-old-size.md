# A woken device gave a file's old size and time

Recorded as a known fault of 0.4.0.

**Symptom.** The first `stat` after a sleep of 10 s gave 3 bytes, and the first read 12.

**Cause.** The kernel kept names and attributes for a minute, and was told of a change only once its header had come.

**Fix.** It keeps them for three seconds. Its clock stands still in a suspend, so from logind's warning on nothing is cached, and the sleep waits for the rest to run out. Seven seconds with a notice for each name would have cost a walk at each sleep.

**Cost.** A `stat` more than three seconds after the last asks the mount again: 10,000 of them took 0.6 to 0.9 s, against 0.1 to 0.35 (three runs each, on a busy machine). A sleep is put off by up to three seconds. A suspend that logind does not announce still leaves that window.

**Tests.** `TestAWakingGivesNoOldSize`.
