# A signal made a file seem missing

Recorded as a known fault of 0.4.0.

**Symptom.** Just after a start, `test -e` said that a synced file was missing, because a background job had ended meanwhile.

**Cause.** The kernel tells the mount of any signal, and the mount ended its wait with `EINTR`.

**Fix.** On Linux a wait ends only if the thread has `SIGKILL`, `SIGINT`, `SIGTERM`, `SIGQUIT` or `SIGABRT` pending, or for a sleep. That holds for reads and writes too.

**Cost.** A program's own alarm no longer ends a wait, and Ctrl-Z takes effect when it is over.

**Tests.** `TestASignalThatAProgramSurvivesFailsNoLookup`, `TestWaitForContentCanBeInterrupted`.
