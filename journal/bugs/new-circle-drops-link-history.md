# A new circle forgot a deleted hard link

**Found by** the tester of upgrades.

**Symptom.** After `init --new-circle`, `restore` of a name that had been deleted from a linked file found nothing.

**Cause.** History finds such names by way of headers, and a carrier has none of those.

**Fix.** Each is carried as a deleted file, with the bytes that it last had. It is restored as a file of its own, and not as a link.

**Test.** `TestNewCircleRemembersADeletedLink`.
