# A second `cp -a` with fewer rules sends a name that it links again

**Found by** the tester of the last fix for a copy's rules. a63074bc sent nothing, but its `cp` failed and a synced name was lost. With 0.2.0 the first copy already sends a log.

**Symptom.** `a`, `b` and the ignored `y.log` and `z.log` are one file. The rule is dropped at the source, and `cp -a` runs again. `z.log` is synced, and so is what is then appended to it.

**Cause.** `cp` deletes a target that has several names, and links it again. Only the last ignored name is replaced by a rename, which is all that [the earlier fix](second-copy-with-new-rules-sends-ignored.md) covers. `Store.Link` takes a held source without asking whether an ignored file has just left the name.

**Open.** No fix has been tried. [The script](../../test/known/testdata/second-copy-sends-relinked-ignored-name.py) shows it.
