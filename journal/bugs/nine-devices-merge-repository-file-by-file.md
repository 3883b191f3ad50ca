# With nine devices, work apart merged file by file

**Found by** a model testing 0.3.0. Its area was stress.

**Symptom.** One `.git` had conflict copies of its index and refs inside it.

**Cause.** A full line ends in a run with no writer, which `Includes` takes for anyone's.

**Fix.** `Judge` shows only what a line proves. A device that has slept through eight writers' runs, and skips their changes, may now get a spare copy.

**Test.** `TestWorkApartForksHoweverManyHaveWrittenSince`.
