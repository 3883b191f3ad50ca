# `cp -rL` left a wanted file ignored

**Found by** the tester of the mount.

**Symptom.** A link led into another project, whose rules ignore that directory. The copied files stayed on one device, though those rules were no part of the copy.

**Cause.** The mount [reads the rules at a copy's source](cut-rsync-sends-ignored-file.md), which it knows only by the resolved path. For `cp` it took them as final.

**Fix.** With `-L`, `-H` or `--dereference` they only hold the file, and the rules that arrive decide.

**Cost.** If such a copy is cut short before its rules arrive, the files that they cover are sent.

**Test.** `TestRulesBehindALinkAreNoPartOfACopy`.
