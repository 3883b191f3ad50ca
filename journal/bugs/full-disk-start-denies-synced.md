# A device that started on a full disk served the folder as it had been

**Found by** the tester of the core.

**Symptom.** With both members connected, it served a file whose deletion was synced, and gave 404 for synced files.

**Cause.** A start stops waiting for headers that do not fit, and nothing then put its answers in doubt.

**Fix.** Until there is room, a read of one name asks the members whose headers are lacking what they have there, as a device that is far behind does. If that differs, the read is refused as catching up. Other files read as before, and so does everything while no member is in reach.

**Not chosen.** Refusing everything. The user needs the listing, and `rm`, to make room.

**Left.** Listings are still those of the old folder, for that reason.

**Cost.** In that state the first read of each name takes a round trip, and a changed file cannot be read at its old version or deleted on the mount. `lockbox rm` deletes it.

**Test.** `TestStartOnAFullDiskRefusesWhatHasChanged`.

## With only the depot in reach

**Symptom.** The same device, started or woken with its members off, read the depot's parcels, stored none, and served old and deleted files. `sync` exited 0 and said that the depot could not supply them. 0.3.1 does so too.

**Cause.** Only members were asked about a name. A depot cannot be.

**Fix.** The parcels that wait in memory are open, so they say which names and files they change. Those are refused, and `sync` fails. Past 64 MiB of them every name is. The doubt lasts until they are stored: the first try ended it once there was room, and served the old file in between. The second read the session's own list, which is empty during a retry or a new dial: of 28,000 reads then, 187 got the old file.

`status` at first still began "Safe to close the lid" there, though offline the old files would be served. It now begins "Not up to date", and exits as for any state that is not safe.

**Tests.** `TestStartOnAFullDiskRefusesWhatTheDepotHasChanged`, `TestADeviceThatRefusesNamesIsNotCalledSafe`.
