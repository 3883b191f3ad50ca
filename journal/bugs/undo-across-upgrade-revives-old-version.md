# Undo across upgrade revives old version (rank 2)

**Open. Found by** the tester of the operator's tools. No fix has been tried. The cause is read from the code, and the rank is model-labelled.
[Its script](../../test/known/testdata/undo-across-upgrade-revives-old-version.py) shows it.

- Promise: K8.
- Steps: under 0.1.0, a edits `f` alone. All upgrade; b edits `f`; undo a from before its edit.
- Got: the version before a's edit comes back as "f (conflict from b ...)". Nothing is lost.
- Cause: journal/migration.md, "Two departures from the first design".
- For users: an undo that reaches back before an upgrade from 0.1.0 can leave old conflict copies, which you may delete.
