# "A rescue would work" was false

**Found by** models testing 0.4.0, with two scripts and a browser.

**Symptom.** `status` promised a rescue that a full log or circle refused, or that failed with one of two sites down. The admins' list said "Nobody" of a user whose phrase had been forgotten, of one with no key left, and after the hubs had been emptied.
The console promised a rescue whose share the hubs had lost.

**Cause.** Three pieces of code each judged by other facts, and none by sites or room.

**Fix.** `standby.Prospects.Judge` answers for all of them, and names each site that a rescue could not do without. A rescue's join has 64 records of room that no invite may use, and does not count the devices that it evicts.
The list reads the logs, keeps those with no key left, and says when the hubs may have lost circles.

**Cost.** `admin devices --no-standby` fetches and verifies the log of each circle that has a standby. That has not been timed on a large fleet.

**Test.** `TestARescueHasRoomWhereAnInviteHasNone`, `TestARescueNeedsASiteThatHasTwoOfTheThreePieces`, `TestAStandbyOfAForgottenPhraseIsOnTheAdminsList`, and in a browser `TestTheConsolePromisesNoRescueOnceTheHubsHaveLostTheShare`.
