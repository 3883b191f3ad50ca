# A refused deletion brings a file back

Found by a model testing [the fix for `lockbox rm`](lockbox-rm-lets-stale-copy-drop-edit.md). A `DELETE` failed its `If-Match`. The file's author later deleted it, and it came back as a conflict copy when the name was next used here.

**Cause.** The file was recorded as deleted unread before the deletion was tried, and the record outlasted the refusal.

**Fix.** A deletion that fails takes back the records of the files that are still there.

**Left.** A kill between the record and the deletion, or a caller that goes away, can leave the record. That costs a spare copy. If two deletions of one file overlap, the one that fails can take back the record of the other.

**Test.** `TestARefusedDeletionOwesNothing`.
