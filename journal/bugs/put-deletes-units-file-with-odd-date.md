# put deleted a unit's file that it refused

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** The folder's good version went on every device.

**Cause.** The rest of the unit passed for all of it.

**Fix.** A unit of which an item is refused, or finds no place, is not saved.

**Test.** `TestPutSavesNoneOfAUnitThatItCannotSaveWhole`.
