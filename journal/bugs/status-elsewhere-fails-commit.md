# `git status` elsewhere fails a commit halfway (open)

**Symptom.** Found by the tester of the fixes for git. Online, one device ran `git status` in a loop and the other `git commit -a`. In 33 of 100 commits git moved the branch but was
"unable to write new_index file", and a next commit from the old index reverted the first. 0.2.0 had 10 such errors and then a broken index.

**Cause.** Likely, from reading: the other device's `index.lock` takes the name, and `RankIndex` refuses to rename it.

**Not fixed.** No change was tried. The design to try: rename this device's own lock, which is by then a conflict copy, or keep `index.lock` on the device that made it.
