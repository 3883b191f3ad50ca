# A removed link of a half-sent file stayed

**Found by** the tester of the record of clients' requests. 0.2.0 has it too, and [an earlier fix](cache-keeps-a-removed-link.md) had left it.

**Symptom.** B gave two more names to a file that A was still uploading, while A deleted it. They met, and A went off. `rm` of one name exited 0, the name stayed, and `sync --wait saved` failed.

**Cause.** Only a move keeps such a file, so the removal is an edit. The move was not firm, so the edit waited for the content, and nothing fetched that, since a removal has no subject.

**Fix.** The removal fetches the content first, as a rename of that file does. With no holder in reach it fails with `EHOSTDOWN`, and changes nothing.

**Not chosen.** Showing the edit at once. By the code, the next start would waive it as a save that no member has, and the name would come back.

**Cost.** In this state one of several names cannot be removed offline. That ends once the content has come, or the move is given up. It also [blocks `rm -r`](half-sent-link-blocks-rm-r.md) of its directory.

**Test.** `TestNameOfAHalfSentFileThatOutlivedItsDeletionGoesOrGivesAnError`.
