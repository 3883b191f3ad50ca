# A restored file with two names had its conflict copy beside only one

**Found by** the tester of clients. 0.2.0 has it too.

**Symptom.** After `rm -r d` on a mount and `restore d`, one name had its copy back, and the other did not.

**Cause.** Deleting one name of a conflict makes the copy a file of its own. `GiveBack` gave the name only to the file that leads.

**Fix.** It also gives the name to each copy that was set apart from that file while it had the name.

**Test.** `TestRestoreGivesEachNameItsConflictCopy`, and `TestRestoreGivesNoCopyToANameThatHadNone`.

**Left.** If the file got a third name after the conflict, and each copy is deleted before its file, no copy comes back: `test/known/testdata/restore-misses-copy-beside-later-link.py`.
The test of the fix found that, and it shows without the fix too. From reading the code, a move of the linked file is then the newest version that is filed under the copy's last name,
so `lastDeleted` takes that name for one that was not deleted. Passing over such moves was not tried: it would also let a deleted file take a name ahead of the link that had it last.
