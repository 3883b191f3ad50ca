# `restore` parted a database from its log

**Found by** the tester of the clients.

**Showed.** `restore db` went back a version and left the newer `db-wal`, so the database was malformed on every device. After `rm db*` it brought back the database without the commits in its log.

**Cause.** Only the restore of a directory knew of logs. The check of a log's tie let the pair pass, since one device had written both.

**Fix.** The restore of a file is one change with that of its `-wal` and `-journal` (`rules/folder/databases.go`).

- A log that is there is deleted if the database gets other bytes, and `restore` names it. It is known by its magic number, so `travel-journal` stays. One that is astray is first set aside with its own database.
- A log comes back with the bytes that it went with: it was deleted along with them, or by the restore that replaced them.
- A write-ahead log that is restored by name beside another database than its own is astray, whoever wrote it.

**Tests.** `TestRestoredDatabaseHasItsOwnLog`, `TestRestoreTakesNoOtherFileForALog`.

**Wrong guesses.** Bringing back any log that is tied to the version would undo the restore, since the next version is that log folded in.
The versions of one change do not have one time, so an earlier restore is known by their places in the chain.

**Left.** A `-journal` has no tie. One that is restored by name beside a later database of the same device still rolls that back, and `restore` calls it outdated beforehand.
A restore that replaces one log with another version of it is not undone by restoring the database alone.
