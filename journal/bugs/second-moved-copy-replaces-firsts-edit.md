# A second moved copy replaces the first one's edit

**Open.** Found by a model testing `get` and `put`.

**Symptom.** A file is got twice. Both copies are moved, edited and put back. The first edit is then only in history.

**Cause (read).** The ledger of local copies knows a moved copy only while it is untouched. An edited one looks like two new files that take turns at one path, where the manual promises that the later replaces the earlier. No fix was tried.

**Test.** [A known script](../../test/known/testdata/second-moved-copy-replaces-firsts-edit.py), which is expected to fail.
