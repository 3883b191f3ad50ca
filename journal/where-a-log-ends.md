# Where a write-ahead log ends

The fold read a log as SQLite does after a crash: up to the first frame whose checksum fails. A running SQLite goes by its index instead,
and before 3.50.2 the two differ after a large `ROLLBACK TO`. One run [lost 350 of 450 rows](bugs/commits-after-savepoint-rollback-are-lost.md).

| Option | Outcome |
|---|---|
| Accept any frame whose salt and checksum are zero | Not built. Every large transaction writes its commit frame so, and fills it in afterwards. A commit that then failed would be saved, and so would a new header over an abandoned page. |
| Read the index, `-shm` | Used by `put`. The mount cannot: the index is mapped, so its changes come seconds late, and exclusive locking has none. |
| Lay nothing over a checkpointed database | Not built. It mends the close, but `sync` would go on passing without the commits. |
| Follow the writes | Chosen for the mount. An unsummed commit frame is final unless the transaction has overwritten a frame at or before it, in which case its checksum is still to come. |

Checksums still count wherever they exist. If a reading stops before the last commit that was seen, the save fails.

**A wrong turn.** The first `Watch` forgot the overwritten frame whenever a write ended in a frame with a checksum, which an overwrite itself does.
The script that had shown the bug passed. The comparison with a twin database on a plain disk failed on two seeds of six, by the assertion above. After the correction 80 seeds passed with SQLite 3.40.1, and six with 3.54.1.
