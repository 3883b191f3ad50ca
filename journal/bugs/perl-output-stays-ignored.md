# A Perl script's output stayed ignored

**Found by** the tester of the mount.

**Symptom.** A script read an ignored log, and made a report beside it with `O_EXCL`. The report was never synced.

**Cause.** Any such file of perl or ruby was taken for [the temporary file of an edit in place](cut-rsync-sends-ignored-file.md).

**Fix.** perl must have `-i`, and the name must have the shape of its temporary ones. ruby is no longer on the list.

**Cost.** If a script that sets `$^I` itself, or ruby, is cut short, a temporary file that it leaves is sent.

**Test.** `TestOnlyPerlsTemporaryFileStandsForAnIgnoredOne`.
