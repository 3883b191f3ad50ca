# A `service install` that was cut short ended the recovery key

**Found by** a model testing access to one's data in 0.3.0.

**Symptom.** On a restored home it failed, and then succeeded. The kept key opened no later backup.

**Cause.** It replaced `identity/former` before the keys. The second run found the two apart, and took the lost keyring's secret for the first.

**Fix.** The new file has another name until the keys have moved, so at every step the secret of the keys leads to the first. A home that was harmed has no trace of it, and needs `recovery-key` again.

**Test.** `TestAMoveThatIsCutShortLocksNobodyOut` cuts three moves at each step.
