# A restore deleted a conflict copy that it had not listed

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** The dry run had one change, and no deletion.

**Cause.** `putFile` replaced all sides, and told only of the plain name.

**Fix.** Each copy that goes or comes back is listed.

**Test.** `TestRestoreListsTheConflictCopiesThatGoAndComeBack`.
