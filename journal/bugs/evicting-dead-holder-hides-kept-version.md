# Evicting dead holder hides kept version (rank 2; 0.2.0 too)

**Open. Found by** the tester of the fixes to joining again. No fix has been tried. The cause is read from the code, and the rank is model-labelled.
[Its script](../../test/known/testdata/evicting-dead-holder-hides-kept-version.py) shows it.

- **Promise:** D12, docs/promises.md:114.
- **Steps:** the laptop joins again, and the desktop dies while it sends an edit. The file reads at its synced version until the desktop is evicted. Then `cat` and `export` fail on it. History has it.
- **Cause:** the new index shows the absent edit, and `Earlier` needs `elsewhere`, which is false once no member is left to have it.
- **Showed:** 6 of 6.
- **For users:** find the earlier version with `lockbox history`.
