# History could expire at a restart

**Symptom.** Found by reading the store's loading code beside the tree's. A file written 100 days ago and
overwritten yesterday could lose its old version at the first sweep after a restart.

**Cause.** A version that was already replaced when it was added took the time then in force as its time
of replacement. While loading, that is the time at which the old version itself first showed, and the
store may yield the replacement first.

**What let it in.** The random-order tests compared views, and ran with the clock at zero.

**Fix.** A line remembers when it was last cut, and no version on it counts as replaced before that.

**Test.** `TestAgeDoesNotDependOnLoadOrder`.
