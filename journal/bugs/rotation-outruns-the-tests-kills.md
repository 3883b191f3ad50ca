# A rotation outran its test's kills

**Found by** the full checks, on a machine at a load of about 90.

**Symptom.** `TestAKilledRotationIsFinishedByASecondRun` said that no kill fell between the making of the key and the end.

**Cause (read).** The test kills the command when it hears of a new file, and stops at the first run that ends by itself. A late kill so ended the test before any fault had fallen where it matters.

**Fix.** The test starts its series again, up to twenty times, until a kill has fallen there. Every kill is judged as before, and it still fails if none has. A second reader saw that this would also retry a rotation that failed by itself, so that now fails the test. The run that showed the fault had logged both rotations at the hubs.
