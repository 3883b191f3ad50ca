# An emptied hub learns of no revocation from those who missed it

**Open, and no fix is possible.** It is the rest of [emptied-hub-obeys-revoked-admin](emptied-hub-obeys-revoked-admin.md).

**Symptom.** An admin is revoked while a circle is off, and the hub then loses its disk. That circle is the first to reach it. The revoked admin evicts one of its devices.

**Why.** Only the root key's home still knows of the revocation. The hub's configuration, and all that devices and other hubs show it, are the same as if there had been none. In that other history the admin is honest,
and the eviction may be a stolen laptop's, which no loss of disks may keep out. Devices cannot refuse it later either: [a record counts](../../docs/threat-model.md) by what is in the log, or members would disagree.

The one thing left to wait for is the root key's home. That was [tried and undone](only-hub-refuses-second-admins-eviction.md): it turns a wrong eviction, which an invite undoes, into a thief who goes on reading.
Waiting for every hub fails in the same way while one is down.
