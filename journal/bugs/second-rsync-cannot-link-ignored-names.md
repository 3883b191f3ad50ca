# A second `rsync -H` cannot link two ignored names

This page is as of 0.2.1. [Local links](../local-links.md) says what format 4 has changed.

**Found by** the tester of the undone fixes for copies. With 0.2.0 the first run fails too.

**Symptom.** `one.log` and `two.log` are one file, and both are ignored. After an edit at the source, `rsync -aH` fails with `EXDEV` each time, and one name keeps the old bytes. So does a synced second name of an ignored file.

**Cause.** From the code: `Store.Link` judges rsync's temporary name, `.two.log.PID`, which no rule covers.

**Open.** It was found just before the release, and no fix has been tried. Leave out `-H`.

**Script.** `test/known/testdata/second-rsync-cannot-link-ignored-names.py`.
