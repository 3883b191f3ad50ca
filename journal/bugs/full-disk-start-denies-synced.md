# A device that started on a full disk served the folder as it had been

**Found by** the tester of the core.

**Symptom.** With both members connected, it served a file whose deletion was synced, and gave 404 for synced files.

**Cause.** A start stops waiting for headers that do not fit, and nothing then put its answers in doubt.

**Fix.** Until there is room, a read of one name asks the members whose headers are lacking what they have there, as a device that is far behind does. If that differs, the read is refused as catching up. Other files read as before, and so does everything while no member is in reach.

**Not chosen.** Refusing everything. The user needs the listing, and `rm`, to make room.

**Left.** Listings are still those of the old folder, for that reason.

**Cost.** In that state the first read of each name takes a round trip, and a changed file cannot be read at its old version or deleted on the mount. `lockbox rm` deletes it.

**Test.** `TestStartOnAFullDiskRefusesWhatHasChanged`.
