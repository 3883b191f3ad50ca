# A kept file could not be read while its new version was half here

**Found by** the tester of disks, and for a conflict copy by the tester of the known limits.

**Symptom.** A device that keeps every file went offline in the middle of an update. It could not read the file if that had a backup beside it, as after any save by Emacs,
or had been deleted and written again, as by `git checkout`, or was a conflict copy that had been saved over. The old bytes were on its disk.

**Cause.** Any name that extends another counted as a companion, like a database's log. And the last whole version was kept by file id, while the other two saves make a new file.

**Fix.** A backup or an `.xmp` is no companion. A new file gets a forerunner as it shows: the last whole version of the one that it replaces, or that its author had just deleted from that name.
That is kept, across restarts, until the new file is whole. It is not looked for later, so history that is fetched after a lost disk never stands in.

**Not covered.** A file that is written long after the deletion is another file, and nothing stands in for it. An index that is rebuilt may not find the forerunner again.

**Test.** `TestLastWholeVersionStandsInHoweverTheFileWasSaved`, `TestConflictCopyThatIsSavedOverStandsIn`, `TestNothingStandsInForAnotherFileOrBesideALog`.
