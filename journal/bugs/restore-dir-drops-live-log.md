# A restored directory lacked its database's live log

**Symptom.** Found by the tester of the fixes to commands. After `rm -r app; lockbox restore app`, a database had lost the 50 rows in its
`-wal`, or was malformed, and nothing was said. Plain files such as `travel-journal` and `project.git/main/Cargo.lock` stayed deleted too.

**Cause.** The [fix for spent journals](restore-dir-revives-old-journal.md) went by names, and by which file was saved last. A copy, or a
checkpoint beside a reader, saves the database after a log that it still needs.

**Fix.** In `folder/leftovers.go`, a log comes back if it was deleted with its database. A file counts as a database only if its size is a
multiple of 512, and a lock as git's only among a repository's own files. Whatever is left out is named.

The order of the deletions was not enough: `rm -r` on the mount may take the log first, just as a program does that closes its database.
A fixed window was not either, since a directory can be deleted seconds after a commit. So the log's deletion is compared with both neighbours:
it went with the database if it is nearer to that one's deletion than to its last save, and within a minute. Failing whenever something is left
out was rejected, because every directory with a closed database would fail.

**Test.** `TestRestoredDirectoryHasTheLogThatWentWithItsDatabase` and `TestRestoredDirectoryLacksOnlyWhatItNames`.

**Left.** It is still a guess. A live log that is older than its database, and was deleted over a minute before it or by another device, is
named and left out.
