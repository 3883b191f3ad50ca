# A revival that no backup had was lost at a rotation

**Open. Found by** a model testing the refusal of a revoked admin's revivals. No release has revivals.

**Shows.** A standby is revived after the last backup of the root key's home. That home and the hubs' disks are lost, and the backup's key is rotated while the rescued machine sleeps. The hubs then refuse that machine, which keeps its files.

**Cause.** A hub takes a revival from a device only while its signer serves, and only the signer's ledger keeps it.

**Not fixed.** No fix was tried. Other admins' ledgers could keep revivals as they do evictions. But hubs refuse such a record from an admin with a limit too, so after the rotation that admin's refill would never end.

**Test.** `test/known/testdata/revival-after-the-root-backup-is-lost-at-a-rotation.py`.
