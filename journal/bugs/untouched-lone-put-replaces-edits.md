# A repeated put of one file replaced edits made in the folder

**Symptom.** Found by the tester of the fixes to commands. A file was put, edited on another device, and then on this one's mount. The same `put`
replaced both edits, with no conflict copy.

**Cause.** A lone file that was never got replaced whatever this device had saved last, so that several local files can take turns at one path.

**Fix.** It does so only if the path holds what such a file put there. The device's note of the path's latest state was not enough, since `cat`
and `get` write that too: a look at the edited file would have exposed it again. So the note has one more bit.

**Test.** `TestRepeatedPutOfOneFileKeepsEditsMadeInTheFolder`.

**Cost.** After an edit on the mount, a `put -` or a restore, a repeated `put` is skipped, or makes a conflict copy if the local file has changed.
A script that means to overwrite needs `--replace`.
