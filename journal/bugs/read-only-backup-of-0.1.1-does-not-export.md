# A read-only home of 0.1.1 did not export under the hub policy

**Found by** the tester of the operator's tools.

**Cause.** `Config.allowed` created `allowance-lock` on the real disk, past the export's copy-on-write one. A home of 0.1.1 has no such file.

**Fix.** An export takes no such lock. The lock keeps a reader from erasing a half-written allowance, and an export erases nothing real.

**Test.** `TestAnExportOfACopyConfirmsNoLockAndWritesNothing`.
