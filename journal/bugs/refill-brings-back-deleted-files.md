# A moved directory got back files that had been deleted on purpose

**Found by** the simulator, as seed 7800001615, after the fix of [an emptied directory](moved-out-directory-is-emptied.md).

**How it showed.** One device moved a directory, a second deleted one file in it, and a third deleted the directory. The mover brought that file back too, even if the second had known of the move.

**Cause.** The refill took all that had left the directory since the move, whoever had deleted it.

**Fix.** It leaves out a version if that, or a successor, was deleted by a device that has not deleted the directory. Invariant: a refill takes back only the deletions of those that have.
It still takes everything in a unit, and in a directory with which a later save by the file's own deleter was deleted, since the earlier state may need the file, as a database needs its log.
At first anybody's later save had that effect, which seed 7310018109 found at 959ed9aa. Bytes pass from a deleted file to a save only on one device.
A device that deletes the directory after it has seen the move is no such deleter. The refill used to take its deletion back too.

**Left.** A file also comes back if its own deletion reaches the mover only after the refill.

**Test.** Those of `test/foldersim/moved_dir_test.go`, and the scene `moved-directory-deleted`.
Seed 7800000605 was the refill as it is meant, which the simulator did not know. It now excuses that, only for a version that the mover had and the directory's deleter took.
