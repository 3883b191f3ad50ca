# The page could not settle a repository's conflict

**Found by** a model testing 0.3.0.

**Symptom.** Both buttons failed with an error about a directory. The row called the other side "Copy from home, 0 B".

**Cause.** A unit's copy was handled as a file's. Its directory has no size, and its author is whoever rebuilt it.

**Fix.** A unit's row names the copy, and has one button, Keep both, which renames it to a plain directory. A repository's goes beside the project, where `git add` and `git clean` do not reach it. One at the top of the folder has no such place, and stays there.

**Not chosen.** Making Drop and Use work. The page cannot show which commits only one side has, and history keeps a dropped side for 30 days at most.

**Test.** `TestUIKeepsBothSidesOfARepository`, in Chromium, with git on two mounts.
