# Old draft returns as fragments (rank 2; 0.2.0 loses the draft)

**Open. Found by** the tester of the fixes to joining again. No fix has been tried. The cause is read from the code, and the rank is model-labelled.
[Its script](../../test/known/testdata/old-draft-returns-as-fragments.py) shows it.

- **Promise:** drafts outlast new keys.
- **Steps:** a draft of 0.2.0, of a file in a directory that only the laptop has. After the return it is 799,992 zeros and the write, in the root, though its base is whole in the folder. The name is garbled too: `db (fragments 2027-01-07 17.46 (rescued ...).19)`.
- **Cause:** such a draft has no path, and the directory has a new id. The journal admits this only for renamed files.
- **Showed:** 3 of 3. Needs `LOCKBOX_020_BIN`.
- **For users:** `export` the home before it joins again; that has the file whole.
