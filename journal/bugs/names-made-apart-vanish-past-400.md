# Links made apart vanish past 400 (open)

**Symptom.** Found by the tester of the mount. Two devices each make 250 links, and 101 are gone when they meet.

**Cause.** The merge cuts the list at `MaxLinks`.

**Fix.** None was tried. Showing more names changes the rule of merging. A chore that writes the rest as separate files would not,
and is the thing to try. No bytes are lost.
