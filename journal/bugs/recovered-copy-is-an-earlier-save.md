# A recovered copy was an earlier save

**Found by** a model testing [the copies that `recover` makes](recover-leaves-whole-saves-out-of-reach.md). No release had it.

**Symptom.** `Recovered from laptop/x.db` was empty, and the database was beside it as `x (2).db`.

**Cause.** A save was left out only if a whole one replaced it directly. With a save between them whose content never came, both counted as the last, and the older got the name.

**Fix.** A save is left out if a whole one descends from it.

**Test.** `TestRecoveryCopiesOnlyTheLastWholeSaveOfAFile`.
