# Deleting a duplicate deleted the original too

**Found by** the tester who checked a record of requests.

**Symptom.** A laptop renamed a file back to its first name, was evicted and joined again, so the folder had both names. Deleting one deleted both.

**Cause.** The rename came back as a carrier of the file's edit, which the circle had. `strikeCarriers` ran again when that edit was deleted, and took the carrier for a repeat, since the file had once had its name.

**Fix.** A name that comes back has the rename as its origin. That also keeps members on 0.2.0 from striking it. For the carriers that 0.2.0 wrote, a name counts as had only after as many renames,
and the search runs only when the original arrives, never when a user replaces one that has been shown.

**Not taken.** The review proposed deleting `strikeCarriers`. Members on 0.2.0 would have gone on striking, so the origin had to change anyway. And without it, every file that comes back before an absent member passes on its original ends as a stale conflict copy.

**Test.** `TestRenameThatComesBackOutlivesTheFilesOtherName`.
