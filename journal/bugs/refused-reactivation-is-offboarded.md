# The grace ran on while the server refused a reactivation

**Symptom.** Found by a model testing the operator's tools of 0.3.0. With its disk full the server answered 500 to the directory. Once it was mended, it offboarded Ann before the next try.

**Cause.** The stopwatch counted whenever the process ran.

**Fix.** The grace counts only time in which a reactivation could be taken. A look that cannot save the stopwatch, or finds the key expired, takes back the time since the last that could.

**Test.** `TestTheGraceStandsStillWhileNoChangeCanBeSaved`. The expired key has no test.
