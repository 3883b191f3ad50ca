# Version control copied clean files, and dropped edits that others had read

Found by a model using real programs, and by one reading the manual. `hg update` on a second device left a conflict copy of each file that it replaced. And `cat f; git reset --hard` dropped another device's edit with none.

**Cause.** For these programs a read by any process here counted, and nothing else did. But their records sync, so they know a file to be clean without reading it.

**Fix.** Only their own reads count, and their records: the blob's id in git's index, Subversion's pristine file, or the size and time in Mercurial's dirstate.

**Not taken.** Letting them replace anything would drop an edit that nobody has committed. Trusting the files that the program itself wrote would miss those that a user has edited and committed.

**Left.** A spare copy for a file or index of over 8 MiB, a filtered file, a linked work tree, Mercurial's second format, and a file that Mercurial has not yet dated.

**Tests.** `TestVersionControlReplacesWhatItHasOnRecord`, `TestAnotherProgramsReadExcusesNoCheckout`.
