# A large copy sends an ignored file that it reaches through a link (open)

**Found by** the tester of the fixes to the mount. 0.2.0 has it too, and 67600eac missed it.

**Symptom.** `.env` is a link to `../production`. `cp -rL` reaches it after 32 MiB and before the rules, and the other device gets it.

**Cause,** read from the code and not confirmed. `sources.habitsIn` wants an open file with the new file's name, and the open one is the link's target. The rules that it last read for that program and directory would do.

**Fix.** None has been tried: it was found too late for one to be tested.

**Test.** `test/known/testdata/large-copy-sends-ignored-link.py`, expected to fail.
