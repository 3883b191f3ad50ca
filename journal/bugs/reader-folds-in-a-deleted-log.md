# A SQLite reader folded in a log that had just been deleted

**Found by** `TestReaderElsewhereUndoesNoCommit`, which failed about one run in twenty on an overloaded machine, also before the later fixes for databases.

**Symptom.** One device inserted 150 rows while another only read. The database ended with 149, and the missing row was in a conflict copy.

**Cause.** The mount [refuses a reader's checkpoint](sqlite-reader-undoes-commits.md) of another device's log, and found that log by its name. If the writer's deletion of the log arrived between the kernel's lookup and the open,
the reader had a file with no name, and nothing refused it. Its save of the database then raced the writer's next.

**How it was traced.** The failure was too rare to study, but any write by the reader is the fault, whether or not it wins the race. A line printed at each such write showed five in 48 runs, all with an index open and no log.

**Wrong guess.** SQLite as root calls `fchown` on a log, which might have made it the reader's own.

**Fix.** The log is also looked for among the open files that have lost that name. In 19 further runs the reader was refused three times that way, and never wrote.

**Test.** `TestReaderFoldsInNoLogThatWasDeletedAsItWasOpened`.
