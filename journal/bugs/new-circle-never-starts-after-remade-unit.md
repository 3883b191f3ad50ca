# After `init --new-circle` the device exited at every start

**Found by** a model testing the real programs. Release 0.3.0 did not do it.

**Symptom.** Two devices had once deleted a bundle apart, and one had made it again. In a new circle the other said "unusable name" at each start, and `export` wrote nothing.

**Cause.** The old store is read again from its versions, and there the unit's deletion was parked. What it deletes is then past, and yet in the view. `Carriers` took all that is past for history, and named it by where it had gone from, which a directory that still stands does not have. A file in that state was carried as history only.

**Fix.** What is in the view is carried as it shows, and once. A home that was stuck goes on from its old store, which is still there.

**Left.** The old store, read again, can show another state of a unit than the device did. [One such case](new-circle-empties-restored-bundle.md) is fixed.

**Test.** `TestANewCircleHasWhatShowedThoughItsDeletionWasParked`.
