# Unpacking twice deletes a hard link to an ignored file

This page is as of 0.2.1. [Local links](../local-links.md) says what format 4 has changed.

**Found by** the tester of the undone fixes for copies. 0.2.0 has it too.

**Symptom.** An archive has the ignored `z.log`, and `a` as a hard link to it. A second `tar x` unlinks `a`, gets `EXDEV` for the link, and fails. The other devices delete `a`. A second `cp -a` did so too with four names.

**Cause.** From the code: the first copy is held, and so may link the two names. In the second, `z.log` is ignored at once, and `Store.Link` joins no ignored name to a synced one.

**Open.** It was found just before the release, and no fix has been tried. Use `tar --hard-dereference`, or `cp -a --no-preserve=links`.

**Script.** `test/known/testdata/second-unpack-deletes-linked-synced-name.py`.
