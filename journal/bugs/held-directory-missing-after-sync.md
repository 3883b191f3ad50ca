# A directory is missing on the other device after `sync` (open)

**Found by** the last run of CI, in `TestRandomOperationsAmongHeldFiles/3`.

**Symptom.** Random operations run on a mount whose new files are held, as during a copy. Both devices run `sync --wait all`, and the other mount then lacks the directory `d/a`.
Under `-race`, 20 at a time, that seed failed 8 times in 160, always at that directory. It did so at the same rate on a63074bc.

**Cause.** Not known. Nobody has checked whether the directory arrives later.

**Not fixed.** No fix was tried. The test is unchanged, so it can fail CI, and there is no script.
