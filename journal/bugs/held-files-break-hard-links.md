# Held files broke hard links

**Found by** `TestRandomOperations`, which failed in three runs of five, and never by itself.

**How it showed.** `link` gave EXDEV in a folder with no rules, and two names of one file became two files. Longer runs showed a
deleted name that stayed, and a rename that changed the other names of the file that it replaced.

**Why now and then.** The mount reads the rules at the source of a copy, which it finds among the files that the program has open.
`TestRandomOperationsAmongIgnoredFiles` ran in the same process, with files of the same names open beside rules. So some new files were held, by chance.

**Causes.** Each also met a user who worked among the files of a running `cp -r` or `tar`.

- A link to a synced file was refused at a name that would only have been held. It is now made on the shared side.
- A rename between the sides copies the file. A synced file with several names now stays synced and replaces the held one, and a held one is sent with all its names first.
- That copy was saved as the target's next version, and so under all the target's names. The name is now taken from the target first. This holds for ignored files too.
- A file gets a new id as it is sent. The mount took an open one with several names for another device's, and spared it when it was deleted.

**Tests.** `TestHeldFilesKeepHardLinksWhole` and `TestOpenFileWithTwoNamesIsTheSameOnceItIsSent`. `TestRandomOperationsAmongHeldFiles` has by design what
the other met by chance. It failed on 2 seeds of 8 with only the first fix, and passes on 40 with all. The test among ignored files now runs apart, so that a seed fixes what the other does.

**Wrong guesses.** Load, and a race in the mount's table of links.

**Cost.** A rename between the sides over a file with several names is two changes. A crash between them leaves the target's name empty, and both files under their other names.
