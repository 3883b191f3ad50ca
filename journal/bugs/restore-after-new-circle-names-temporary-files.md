# After `init --new-circle`, `restore --at` failed over names that were long gone

**Found** by a model testing the real programs.

**Symptom.** It named an editor's `f.new` as `beyond-history`, and exited 1.

**Cause.** A new circle takes over each past version without the link to what replaced it. So a file that was renamed over another looked like one whose later versions history had dropped.

**Fix.** A file that has only such versions was never in the new circle's folder, so it was not there at any time since. For a time before the new circle it is still named.

**Test.** `TestRestoreInANewCircleNamesNoFileThatHadGoneBefore`.

The temporary file of a save by rename was still named for such a time. A directory is now [not restored to one](restore-in-new-circle-gives-later-name.md).
