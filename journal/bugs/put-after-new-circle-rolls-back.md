# Put after new circle rolls back (rank 2; 0.2.0 is worse, and leaves no conflict copy)

**Open. Found by** the tester of the fixes to joining again. No fix has been tried. The cause is read from the code, and the rank is model-labelled.
[Its script](../../test/known/testdata/put-after-new-circle-rolls-back.py) shows it.

- **Promise:** an untouched copy is left alone, also after new keys.
- **Steps:** `get`, `init --new-circle`, another device edits, deletes and renames, `put`. The old bytes take the name, the edit becomes a conflict copy, and the deleted and renamed names are back. The same after joining another circle. A return to the same circle is right.
- **Cause:** the record digests `Content.Sum`, which seems to change with the circle's chunk secret, so every local file looks edited.
- **Showed:** 4 of 4.
- **For users:** `get` again after a new circle, before any `put`.
