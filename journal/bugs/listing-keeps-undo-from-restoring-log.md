# A listing keeps an undo from bringing back a database's log

**Open.** **Found by** the tester of the clients.

**Symptom.** A database's last commit is in its log, and B overwrites the database. A lists the directory on its mount, and undoes B. The database comes back without the commit. That is in the `(rescued ...)` pair, which the undo does not mention.

**Cause.** The listing sets the log aside as A's own change, and an undo leaves alone what other devices have done.

**Considered, and not built.** An undo could bring back the last log that is tied to the bytes which it restores. But nothing tells a log that was set aside from one that a user deleted to be rid of its commits, or
from one whose rescued pair has since been worked on. Undo also runs again unasked when a member returns. Leaving the log in place at a listing would bring back the corruption that setting it aside prevents.

**Script.** `test/known/testdata/listing-keeps-undo-from-restoring-log.py`.
