# A conflict copy came back from a rejoin as an ordinary file

**Symptom.** In the outside check (seed 19), a rejoin left `ledger2 (conflict from 8617e35d 2adb469c).txt` on
every member as a file in its own right. `lockbox conflicts` did not list it. No bytes were lost.

**Cause.** Files were brought back at the paths that the old store's view gave them. For a conflict copy that
is a made-up name, here with a key's digits where the device's name belongs.

**What let it in.** No test had an unresolved conflict on a returning device.

**Fix.** A file comes back under its own name, and the view makes it a copy again.

**Test.** `TestConflictComesBackAsAConflict`.
