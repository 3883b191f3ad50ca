# `put` of a link to a database left out its log

**Found by** a model testing the connectors in 0.3.0.

**Symptom.** "1 file: synced", with none of the 50 rows.

**Cause.** `put` looked for the log beside the link. SQLite keeps it beside the target.

**Fix.** `foldLogs` resolves the path first, so the bytes and the log come from one place.

**Cost.** None.

**Test.** `TestPutOfALinkToADatabaseTakesItsLog`.
