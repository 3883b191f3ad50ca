# An emptied hub learnt of no revocation from those who missed it

It is the rest of [emptied-hub-obeys-revoked-admin](emptied-hub-obeys-revoked-admin.md). A model auditing the limits of 0.3.0 showed that it could be fixed.

**Symptom.** An admin is revoked while a circle is off, and the only hub then loses its disk. That circle is the first to reach it. The revoked admin evicts one of its devices.

**Cause.** The only hub waited for nobody, and emptied hubs took each other's word.

**Fix.** [Hubs take back what has a receipt, and wait for the root key's home before they take more](../uninformed-hubs.md).

**Tests.** `TestHubsThatAreAllEmptiedObeyNoRevokedAdmin` and `TestOnlyANewEvictionWaitsForTheRootKeysHome`.
