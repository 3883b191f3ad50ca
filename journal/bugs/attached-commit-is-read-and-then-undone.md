# A committed transaction over two databases was read once, and then undone

**Found by** a model testing the connectors in 0.3.0.

**Symptom.** The main database was outside the folder, and the program died just after the commit. SQLite read 400 and 600, and then 400 and 500.

**Cause.** The mount looked for a super-journal only under its own path. When the next SQLite deleted the spent journal, the last version took the database's place.

**Fix.** The mount finds the super-journal while that exists, and takes its going from there for the commit. Where it cannot see one, the next SQLite decides: a journal that is deleted under the writer's lock leaves the database as it stands.

**Left.** If the main database is hidden in a container, the program dies between two deletions of its commit, and the device restarts before any SQLite has opened the database, that commit is dropped here.

**Cost.** One look at the other disk for each such commit.

**Test.** `TestKilledTransactionIsKeptInAllOrNoneUnderAnyPath`.
