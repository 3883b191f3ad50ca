# An altered JSON audit passed its check

**Symptom.** Found by the tester of hubs. A row got false `user` and `state` members, with the true ones under `User` and `State`. The check passed, and other readers showed the false ones.

**Cause.** `encoding/json` ignores the case of names, and takes the last of two.

**Fix.** Rows are read token by token: each heading once, as it is spelt, with text. CSV had the same kind of fault: taking the apostrophe off a cell made a spreadsheet run it, and still passed.

**Test.** `TestAnAuditThatReadersWouldSeeDifferentlyIsRefused`.
