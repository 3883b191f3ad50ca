# A read-only home of 0.1.1 does not export under the hub policy

**Found by** the tester of the operator's tools. **Not fixed.**

**Cause.** `Config.allowed` creates `allowance-lock` on the real disk, past the export's copy-on-write one. A home of 0.1.1 has no such file.

**Design, untried.** Have `OpenForExport` mark its `Config`, and `allowed` and `allow` then take no lock. The lock keeps a reader from erasing a half-written allowance, and an export erases nothing real.
