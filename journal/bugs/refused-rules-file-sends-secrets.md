# Put went on without rules that it could not save

**Symptom.** Found by the tester of the fixes to commands. A directory had the name `.lockboxignore` in the folder. `put` failed on the rules, went on,
and sent `.env` to another device.

**Cause.** The [fix that lets a put pass a bad item](put-stops-at-one-clash.md) made no exception for rules. Rules with a time out of range were
skipped in the same way.

**Fix.** Both stop the import. Stopping for every refused rules file would have undone the earlier fix where a file has the name of the rules'
directory. Nothing that they cover can be saved then, so that still goes on.

**Test.** `TestPutSavesNothingUnderRulesThatItCannotSave` and `TestRulesAreNeverSkippedForTheirTime`.
