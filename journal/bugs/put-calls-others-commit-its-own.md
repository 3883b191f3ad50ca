# A side that put set aside was named for the wrong device

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** The only copy of the desktop's commit was called the laptop's.

**Cause.** The name came from whoever had made the directory.

**Fix.** `put` first names it for the device that changed it last, unless it already has a conflict copy. `conflicts` gives the device in the name.

**Test.** `TestPutNamesAndOrdersTheSidesOfAUnit`.
