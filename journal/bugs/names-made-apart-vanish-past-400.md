# Links made apart vanished past 400

**Symptom.** Found by the tester of the mount. Two devices each made 250 links, and 101 were gone when they met.

**Cause.** The merge cuts the list at `MaxLinks`.

**Fix.** A chore gives the surplus names to another file with the same bytes, and tells the first that it has lost them. The new file's id comes from the first's and the names, so devices that do it at once agree.

**Test.** `TestNamesMadeApartAllStay`.

**Not taken.** Showing more names changes the rule of merging, and 0.2.0 would show another folder.

**Cost.** The surplus names are missing until the chore has run, and later edits under them do not reach the other 400.
