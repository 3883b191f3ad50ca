# A moved copy rolled back what this device had saved last

**Found** by a model testing 0.3.0, in get and put.

**Symptom.** `put` said only "synced".

**Cause.** A file with no note of its own replaced any version by this device, before the device's note was compared.

**Fix.** It does so only with no note at all, or over what the note describes. A file with the bytes and time of a past version is untouched. To roll back with such a file now takes `--replace`.

**Test.** `TestPutOfAMovedCopyDropsNoEditMadeOnThisDevice`.
