# A restored admin server told the directory that a leaver was nobody

**Found by** a model testing 0.4.0, with a mock directory.

**Symptom.** Ann was added after the backup. When she left, the directory looked her up, got 404, and deactivated nobody. Her laptop went on unlocking, and no admin was told.

**Cause.** The directory speaks of her by an id that only the lost file tied to her name. Only a change was checked for a lost id, and not a look-up.

**Fix.** An id ends in a tag of the user name, and the register has the enrolled names. So the record is made again, and she is suspended. If that cannot be done, every request logs a warning, and a deactivation gets 409.

Publishing each id in the register would be exact, but every hub keeps each notice for ever. The tag costs nothing. It is not believed for a name that has been suspended or renamed, which may have changed hands.

**Left.** Someone who was renamed before they enrolled is not found. Their id is not taken for the name's next holder, since [every rename is published](directory-offboards-without-proof.md).

**Tests.** `TestARestoredHomeSuspendsThoseWhoWereAddedSince` and `TestALostIDSuspendsNoNamesake`.
