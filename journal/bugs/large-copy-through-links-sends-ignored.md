# A large `cp -rL` sent an ignored file

**Found by** the tester of the clients.

**Symptom.** A project had a 40 MB file, then `.env`, then its rules. `cp -rL`, `cp -aH` or a script copied it onto the mount and ended well. The other device got `.env`.

**Cause.** For such programs [the rules at the source only hold a file](copy-through-link-stays-ignored.md), and a hold ends at 32 MiB. For `cp -L` that was a regression.

**Fix.** What the rules at its source cover is held apart from the rest of a copy, and is not counted towards its size. It is judged when the program ends, or has rested
for ten seconds with no new file unsaved. `lockbox sync` and a restart still judge it at once.

**Wrong guess.** Holding the file in a full hold is not enough. That is emptied every 50 ms, and so still before the rules come.

**Tests.** `TestWhatTheRulesAtItsSourceCoverWaitsForTheEndOfALargeCopy`, `TestLargeCopyThroughLinksSendsNothingThatItsRulesCover`.

**Cost.** A covered file that a script picks, without its rules, is sent only at the end of the copy.
