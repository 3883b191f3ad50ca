# A rules file that is bound alone is not read ahead

**Found by** the tester of the last fix for a copy's rules. a63074bc does not have it, and 0.2.0 does.

**Symptom.** A file of the folder is bound on an outside project's `.lockboxignore`, as a container's volume may be. `cp -rL` copies the project in, with over 32 MiB before the rules. `.env` is sent.

**Cause.** `pathOfInode`, from [the fix for bound directories](copy-from-bound-directory-sends-ignored.md), knows only directories.

**Open.** No fix has been tried. The script shows it.
