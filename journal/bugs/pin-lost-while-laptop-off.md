# A pin was lost while the laptop was off

**Found by** the tester of disks.

**Symptom.** While a cache was off, a pinned file or its directory was renamed, and the file was then deleted and written again, as git does. It came back neither pinned nor here.

**Cause.** A pin looked only at the present folder, in which its path was vacant and its file deleted.

**Fix.** It follows a deleted file to where that last was, and covers what is there now.

**Not covered.** That rests on the deleted version's header. A cache that keeps no history, or that has been away for longer than the others keep theirs, may lack it.

**Test.** `TestPinFollowsAFileThatWasMovedAndSavedAnewMeanwhile`.
