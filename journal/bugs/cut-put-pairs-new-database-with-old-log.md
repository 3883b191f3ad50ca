# A `put` that is cut off pairs a new database with its old log

**Not fixed.**

**Symptom.** Found by the tester of clients. A database and its write-ahead log were put a second time over a slow link, and the device was lost midway. The other had the new
database beside the old log, and SQLite found it malformed.

**Cause.** The new log follows the new database, but nothing holds the database back for the log. Both earlier versions are in history.

**Thought through, and not built.** Sending the log first gives the opposite pair. Deleting the old log first loses its commits until the rest arrives. Saving the database twice, around
the log, fails since the first version takes effect as soon as its content is there. What should work is to save the log under a temporary name, have the database follow that,
and then rename it, or else a header that waits for another's content, which 0.2.0 would not obey.
