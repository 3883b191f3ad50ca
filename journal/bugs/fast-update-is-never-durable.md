# A fast update was never durable

**Symptom.** The journal admitted it, and the tester of known limits showed it. A program updated 9 MiB of a file over and over at 100 MiB a
second. A write of 12 s before a kill was lost.

**Cause.** A draft waited while over 64 MiB a second were written, so that a copy is not written twice.

**Fix.** Only bytes that make the file grow count. An update in place is drafted at any speed.

**Test.** `TestOnlyGrowthPutsOffADraft`, and the script.

**Left.** A rewrite that grows that fast still waits for a pause. Drafting it would halve the speed of every large copy over an existing
file, to keep the start of a file whose previous version is whole.

**Cost.** An update that lasts over 2 s is written twice. Overwriting 512 MiB in place took 2.14 s against 2.04 in 0.2.0, timed once, which is
too short to show that. A longer one was not timed.
