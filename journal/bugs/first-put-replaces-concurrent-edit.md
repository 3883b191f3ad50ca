# A first put replaced an edit that nothing here had read

**Symptom.** Found by the tester who played the journal's admitted limits. A file was copied out of the mount, edited and put,
over an edit that had arrived meanwhile.

**Cause.** With no note of a starting point, `put` replaced what was there.

**Fix.** Another device's version now becomes a conflict copy. `put -` and `put --replace` name no starting point, like a shell's
`>`, and still overwrite. The case also asks for a copy after `put -`, and that half is not followed. A second reader,
who had not written the fix, confirmed that it asks too much.

**Test.** `TestPutKeepsAnEditThatNothingHereHasRead`.

**Cost.** A script that overwrites another device's file needs `--replace`. Reading on the mount is not noted, so it can lead to a
spare copy.
