# A large request failed every later audit

**Found by** a model testing the admins' tools of 0.3.0.

**Symptom.** After a request of 3,000 rows, `check-audit` rejected every CSV report as written.

**Cause.** Reports were read with the staff lists' limit of 256 KiB for a row. A notice may have 1 MiB, and is one cell.

**Fix.** A report's limit comes from the largest notice. Reports that 0.3.0 wrote now pass too.

**Test.** `TestAnAuditWithALargeRequestIsRead`.
